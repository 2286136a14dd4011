# Sheets that the guide allows were refused

**Found** at 76a84ced6 by a model that tested outside formats. A vacant flat stopped a rent roll, a member without an account stopped `--names`, and so did hours typed as `7:30` in a workbook.

**Cause.** The account was read before it was known to be needed. A workbook stores a time as a fraction of a day, which was compared with the minutes that it shows.

**Fix,** in both readers. The account is read last. A weight that shows as a time is counted in minutes, and must still equal what it shows, so 27:10 in a format that shows 3:10 is refused.

**Tests.** The shared cases "rents: a vacant flat", "weights as times" and "a weight whose format hides a day", and `SheetKindsTest`.
