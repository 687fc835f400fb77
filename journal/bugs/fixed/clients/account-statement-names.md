# Names in account statements were not validated

**Found by** the independent model-run test of privileges, crashes and memory, and that of libraries and the kernel.

**Symptom.** A `GRANT` on a table name of 10 MB aborted the aggregator. A user name that is not UTF-8 got error 1180
after 10 s.

**Cause.** The change exceeded the size of a frame, or could not be parsed by the master.

**Fix.** Both names are validated, and so is the size of every change before it is sent.

**Test.** `AccountTest.RefusesNamesThatNoObjectOrAccountCanHave`.
