# 491. The loads, run again

Every run that was made after known-4 and load-10 were mended, one run each.
