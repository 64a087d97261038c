# `health score` read some afternoon times as morning

- **Found by** an independent tester (a model) of the fixes to health files.
- **Symptom.** `01:00:00.500 PM` and `1:00 p.m.` sorted before the morning's record, which hid a failing drive. An
  offset from UTC did not change the day.
- **Cause.** The fix of the row order accepted a prefix of the time.
- **Fix.** The whole time must match, or the file is refused. Day and second both follow the offset.
- **Test.** Further cases of `test_time_of_day_orders_the_records`.
