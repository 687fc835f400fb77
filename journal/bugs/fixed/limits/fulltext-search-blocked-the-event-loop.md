# One full-text search failed both leaves of a pair

**Found by** independent model-run tests of features and of crashes.

**Symptom.** A search with a distance and 120 repeated words, or a pasted text of 55 kB, blocked a leaf's event loop for seconds. The client's retry
then failed the partner.

**Cause.** The cost model took `MATCH` as linear, but the matcher compared each word with each term, and its phrases and distances were quadratic or
worse. It never polled for an interruption.

**Fix.** Words are looked up in hash tables, and a distance ignores repeated terms. Once the words are found, the matcher knows how many lookups its
phrases need, and reports them as a step of their own. All loops poll. An estimate from the sizes of the arguments was rejected: it would make each
short row a long step for a long search, and a long step parses the search again.

**Cost.** A document counts as a long step from 256 KiB on, instead of 1 MiB.

**Tests.** `FulltextTest`.
