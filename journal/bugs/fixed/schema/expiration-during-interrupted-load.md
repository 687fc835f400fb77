# Row expiration resumed before an interrupted load was complete

**Found by** a review of the pause of row expiration during loads.

**Symptom.** Expiration deleted parents before their children arrived if a load stopped when each child had some rows, if it stopped for
over five hours, or if a parent expired during the break.

**Cause.** The [hold](expiration-after-paused-load.md) inferred the end of a load from the rows, which can look like those of a complete
load.

**Fix.** A connection that loads definitions [and rows](finished-load-stops-expiration.md), or has `NO_AUTO_VALUE_ON_ZERO`, also holds a marker lock. It releases the marker at once if it
turns the checks on, or if it quits and has not saved the setting in `@OLD_FOREIGN_KEY_CHECKS`. In any other case, including the failure of
its aggregator, the marker ends together with the pause. The master then keeps the whole table for seven days, or until a later load has
paused the table without a marker.

An unlimited hold was rejected, because an abandoned load would then fill the disk. Connections that only insert have no marker, because
applications often exit without `COM_QUIT`.

**Cost.** One more lock and two catalog versions for each loaded table with a TTL. After an abandoned load, that table expires a week late.

**Test.** `ExpirationHoldTest`.
