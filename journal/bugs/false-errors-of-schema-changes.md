# Schema changes failed on rows that obeyed them

- **Found by** independent testing of transactions and of schema changes (models).
- **Symptom:** `ADD CHECK (t <= now())` failed beside inserts. Any rewrite failed on an unrelated `CHECK (due > now())`. `DROP TABLE` got 55P03 during a rewrite if the table had a foreign key. A takeover dropped a check that called `current_user`.
- **Cause:** every step used the time of the statement's start. A rewrite tested all checks. The drop edited the table before removing it. A takeover had no session functions.
- **Fix:** each step reads the clock, a rewrite tests only the checks of the columns that it assigns, the drop ends the rewrite first, and a takeover emulates a session of the table's owner.
- **Test:** `tests/cluster/schema/test_online_change_errors.py`.
