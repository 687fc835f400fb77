# Searches of long texts that worked in 0.4.0 got error 3699

**Found by** an independent model-run comparison of 1,200 random calls with release 0.4.0, before the next release. Five differed.

**Symptom.** `REPEAT('b', 200000) REGEXP '(?:ab)?(?<=a)'` got error 3699, as in MySQL, where 0.4.0 returns 0. By reading, a materialized view
with such an expression would also have removed an older row from another group than the one that it was added to.

**Cause.** The [removal of chunked texts](uninterruptible-function.md) also removed their margin: four times the steps, for a pattern with
long steps in a text of over 131,072 units.

**Fix.** Such searches have that margin again.

**Cost.** They can succeed where MySQL gives the error. They remain interruptible.

**Test.** `test_lookaround_in_a_long_text_keeps_the_step_limit_of_earlier_releases`.
