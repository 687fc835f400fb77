# A refused upgrade kept the former release from starting

**Found by** a review during the independent model-run test of the operator's tools.

**Symptom.** A catalog with a latin1 column of 0.1.0 must be converted under 0.2.0. But the start had already raised the
directory's version, so 0.2.0 refused it. The error also said only that a type was malformed.

**Cause.** The version was raised before anything read the catalog.

**Fix.** Each node decodes its saved catalog first, and exits with the remedy. A node whose saved map predates the
conversion is told to delete that map.

**Test.** `UpgradeTest.DirectoryWithARefusedCatalogKeepsItsFormatVersion`.
