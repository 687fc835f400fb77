# Adding AUTO_INCREMENT to a column that contains 0 was refused

**Found by** a model-run review of the [fix of altered values](altered-values.md).

**Symptom.** Error 1235 for a statement that used to keep the 0, and whose rows MySQL numbers.

**Cause.** The change only read the column, and that fix refused what it could not number.

**Fix.** If that job meets 0 or NULL, the statement starts a second one, which converts the column and takes the missing
values from its new sequence. One job for both cases would copy every table that needs no number. A column of a
foreign key keeps its 0, because a new value would leave orphans.

The first version numbered from a temporary sequence. An independent model-run test of it found repeated ids, because
writers of two versions used the two sequences at once. Another found them in the first column of a longer primary key,
which was numbered from below its stored values. Only a unique column is numbered in that way now.

**Test.** `RowNumberingTest`.
