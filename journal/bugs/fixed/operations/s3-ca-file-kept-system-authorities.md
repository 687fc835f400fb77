# --s3-ca-file still trusted the system's authorities

**Found by** an independent model-run test of the client libraries.

**Symptom.** A backup went to an endpoint whose certificate only `/etc/ssl/certs` verified.

**Cause.** `CURLOPT_CAINFO` replaces the bundle, but not the directory `CURLOPT_CAPATH`, which Debian's libcurl also sets.

**Fix.** The option clears that directory.

**Cost.** The file must contain the endpoint's authority, as the manual says.

**Test.** `test_s3_ca_file_replaces_the_authorities_of_the_system` failed without the fix.
