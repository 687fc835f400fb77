# A view kept reading after REVOKE

**Found by** the model-run code review, and confirmed by the independent model-run test of privileges, crashes and
memory.

**Symptom.** An account read new rows through its own view after it had lost `SELECT` on the table.

**Cause.** Privileges were checked only when the view was created.

**Fix.** A view stores its creator and the objects that it names, and each use checks them, also under other views. A
backup has no accounts, so a restored view is checked only for objects outside its database. Views of earlier releases
have no creator and are not checked.

The first version ignored `DEFINER`, so dropping a migration's account broke its views, as an independent model-run test of
the fix showed. An account with `SUPER` can now name another.

**Test.** `AccountTest.ViewNeedsThePrivilegesOfItsCreator`.
