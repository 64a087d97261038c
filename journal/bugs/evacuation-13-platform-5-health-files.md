# `health score` misread ordinary files

- **Found by** independent testers (models) of evacuation and of the host.
- **Symptom.** A failing drive scored 0.01 if its records of one day were newest first or its dates were `24/02/01`,
  and vanished after a stray quote. A `Total` row could be scored as a drive, concatenated files with titles were
  refused, and a counter that fell from 1 to 0 was no restart.
- **Cause.** The time of day was dropped, year-first formats were missing from the test for ambiguity, and libcsv
  joins all rows between two quotes.
- **Fix.** Records are ordered by time, and equal times by ascending counters, so the order of rows never matters.
  Two-digit years that can come first make a date ambiguous. A field with a line break and a row's worth of
  delimiters is refused. A row of one field is a title only if a header follows.
- **Rejected.** libcsv's strict mode refuses `3.5" drive`, and still accepts an open quote that a later inch mark
  closes.
- **Cost.** A date such as `13/01/24` now needs `--date-format`.
- **Tests.** Four tests in `tests/integration/test_health_score.py`, from `test_time_of_day_orders_the_records` on.
