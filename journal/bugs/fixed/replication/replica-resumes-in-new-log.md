# A replica resumed in a new binary log

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** After `log_bin` was turned off and on, a replica with the old log's GTIDs got the new log from its start, and lacked
the changes in between.

**Cause.** `FindFirstFile` looked only at the GTIDs of the current UUID.

**Fix.** The second half of a log's UUID identifies the cluster. A client with such a UUID of another log, and no GTID of the
current one, gets error 1236.

**Cost.** A replica whose new snapshot precedes the first transaction of the new log must reset its old GTIDs.

**Tests.** `test_replica_of_an_earlier_log_is_refused`.
