# A register lost a first name, and balances under `EUR`

**Found** by models that read the code for [earlier fixes](v4-rows-and-columns-of-a-register.md). `Ali` with the surname `Ben Ali` became "Ben Ali". Balances headed only `EUR` opened empty accounts.

**Cause.** The surname's column also serves as the name, and a first name was dropped if the name held it. No doubtful heading was a currency.

**Fix,** in both readers. A name that is just the surname never stands for the first name. A column that is headed by the unit, a common currency or its sign is refused if there is no `balance`. Reading it could have taken a share's price for a balance.

**Cost.** A member's invitation follows from the name. So a register with such a name that was invited before is refused when it is repeated, as for any changed name, until that first name is emptied. Nobody gets a second account.

**Left.** A section's title can have the same bytes as a member, and still gets an empty account.

**Tests.** The shared cases from "a surname that holds the first name" to "balances under the sign of a currency".
