# n-49: a removal's check of history left the last 64 blocks out

**Found by** a model that read [656](656-one-removal-too-many.md), which says that nodes keep those blocks whole only if `snapshot-blocks` is 8 or more. The setting still accepts 1.

**It was mended already,** by 556b0386f, before version 4. That commit deleted the exception: `PeriodRules.allAllow` counts sealed periods however new they are, and blocks that are not sealed are not released.
So no rule rests on the setting, and we did not give it a lower bound, which would have refused files that work. This is from reading the rule and its history. Nothing was run for it.
