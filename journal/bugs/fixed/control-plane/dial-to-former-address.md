# A cluster whose nodes restarted at new addresses elected no master

**Found by** an attempt to reproduce a failed seed of `NodesRestartAtNewAddresses`, which the [design of table
locks](../../../design/lock-expiry-quorum.md) had only avoided.

**Symptom.** All nodes restart at new addresses, and the former ones do not answer, as those of deleted containers. The cluster then had no
master for a minute or more. The same happened if only the aggregators moved.

| Time until service, 3 aggregators and 4 leaves | Before | After |
|---|---|---|
| Real processes, silent former addresses, three runs | 58 s, and twice over 60 s | 3.3 to 5.7 s |
| Simulator, silent former addresses, 40 seeds | 44 s, and 39 times over 60 s | 3.0 to 7.6 s |
| The same while clients log in | Always over 60 s | 3.5 to 12.0 s |
| Simulator, former addresses refuse connections, 40 seeds | 2.8 to 45 s | 2.2 to 3.8 s |

**Cause.** Only a master can publish the new addresses, so the nodes find each other by dialing their join addresses. The node there was
nearly always dialing the former address of the caller. It took the two connections for simultaneous dials of one link, and so sent its answers
on its own, which never opened. The failure of that dial then closed both. The first guess, that the polls of logins were needed, was wrong.

**Fix.** A connection that was dialed by address replaces the link on the accepting side too, as it already did on the dialing side.

**Cost.** None was found, and no message has changed.

**Tests.** `TransportTest.MovedNodeGetsAnAnswerWhileItsFormerAddressIsDialed` and
`OperationsTest.NodesRestartAtNewAddressesWhileTheFormerOnesAreSilent` fail without the fix.
