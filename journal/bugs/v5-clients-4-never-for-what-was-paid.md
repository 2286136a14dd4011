# Exit code 3 for a treasury's payment that was done

**Found by** a model that tested the clients. `commons pay --from --deadline` was killed after it had paid. Its repeat got *already paid*, and exited with 3: "has not paid, and never will".

**Cause.** Every refusal counted as definite, though a refusal speaks only of its own action. And the repeat did not find the pending action, since each is dated anew.

**Fix.** `Ending.isNever` (`isNever` in TypeScript) decides for the command, the libraries and the port, from the ending and from what the caller knows of earlier actions. Unless it has proved that there are none,
a verdict that a repeat could get proves nothing. For a treasury that includes *no mandate*, since the first payment may have spent the allowance. The folder now also remembers an officer's approval,
after which "too late" or "expired" is not definite either.

**What is left.** "Nothing was sent" in a stall speaks for the caller's folder. No client can prove that another device has not paid, or will not. To refuse that answer would leave a till without any during an outage.

**Tests.** `PaysOnceTest.exitCode3IsNotGivenForWhatIsPaid`, and the shared cases of `repeat-cases.json`.
