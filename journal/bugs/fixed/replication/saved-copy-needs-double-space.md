# A diverged copy was never rebuilt although its saved file fitted

**Found by** an independent model-run test of the [space check for saved copies](saved-copy-fills-disk.md), which caused it.

**Symptom.** After `DETACH LEAF ... FORCE`, a leaf with 95 MiB of incompressible rows and 240 MiB of free space was attached again.
`ATTACH LEAF` did not return, and the partition kept one copy. Release 0.4.0 rebuilt that leaf in seconds.

**Cause.** The file had to stay smaller than the space that it left free, so it needed twice its size.

**Fix.** That rule applies only once less than 32 MiB are free.

**Cost.** Saved copies can leave a disk with as little as 32 MiB for the row store, until an operator deletes them.

**Test.** `SavedCopySizeTest.FileCanTakeMostOfTheFreeSpace` covers the limit. The whole case needs a small disk, and was run by hand with both engines.
