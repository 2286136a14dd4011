# What the fixes of version 5 cost

Nothing has been measured yet.
