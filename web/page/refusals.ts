/** Why an action was refused. The ledger has one verdict for several causes, and the action and the account tell them apart. */
import {
  accountName,
  monthOf,
  type Operation,
  payersOf,
  rowsOfSchedule,
  spendable,
  type Verdict,
} from "../src/index.ts";
import { rentRefusal } from "./rent-words.ts";
import type { Session } from "./session.ts";
import { credits, NO_TRUSTEE, refusal, when } from "./words.ts";

const MOST_APPROVALS = 4;

export const NAME_IS_TAKEN =
  "This account has another payment of that name, and each needs its own. Ask the landlord to offer the rent under another name.";

/** By the action alone. */
export function refusalOf(operation: Operation, verdict: Verdict): string {
  switch (operation.kind) {
    case "changeRent":
      return verdict === "mandate exists" ? NAME_IS_TAKEN : rentRefusal(verdict);
    case "sendSchedule":
      return verdict === "payer short"
        ? "A payer has too few credits. It stays scheduled, and nothing is owed."
        : refusal(verdict);
    case "collect":
      return verdict === "not due" ? "That month is settled already, or has not begun." : refusal(verdict);
    case "changeClaim":
      return verdict === "claim exists" && operation.change.deed.startsWith("refund")
        ? "As much has been refunded of it already. Give the sum of all its refunds."
        : refusal(verdict);
    default:
      return refusal(verdict);
  }
}

/** The same, by what the member can read now. */
export async function causeOf(session: Session, operation: Operation, verdict: Verdict): Promise<string> {
  const treasury =
    operation.kind === "payFrom" ? operation.treasury : operation.kind === "payDebt" ? operation.payer : undefined;
  if (verdict === "no mandate" && treasury !== undefined && treasury !== session.account)
    return whyNotAllowed(session, treasury, operation);
  if (verdict === "payer short" && operation.kind === "sendSchedule") return whoIsShort(session, operation);
  const account = treasury ?? ("account" in operation ? operation.account : undefined);
  if (verdict === "unfit change" && operation.kind !== "vote" && account !== undefined && account !== session.account) {
    const { access } = await session.readAccess(account);
    const voter = session.voterIn(access, account);
    if (access.board.areOfficers && access.votes.filter((vote) => vote.voter === voter).length >= MOST_APPROVALS)
      return `You have ${MOST_APPROVALS} approvals open, which is as many as an officer can. Once the others have agreed to those, or you have taken one back, do this again.`;
  }
  return refusalOf(operation, verdict);
}

/** No payer can read another's balance. */
async function whoIsShort(
  session: Session,
  { schedule, batch }: Operation & { kind: "sendSchedule" },
): Promise<string> {
  const suspects = [];
  for (const payer of payersOf(schedule)) {
    const rows = rowsOfSchedule(schedule, [batch]).filter((row) => row.payer === payer);
    const record = payer === session.account ? (await session.read(payer)).record : undefined;
    if (!record || spendable(record) < rows.reduce((sum, { amount }) => sum + amount, 0n)) suspects.push(payer);
  }
  const who = suspects.includes(session.account)
    ? "You have"
    : `${suspects.map(accountName).join(" or ") || "A payer"} has`;
  return `${who} too few credits. It stays scheduled, and nothing is owed.`;
}

/** The ledger tells nobody what is paid whose allowance does not cover it, and shows an allowance only to the treasury's readers. */
async function whyNotAllowed(session: Session, treasury: bigint, payment: Operation): Promise<string> {
  const earlier = await session.outbox.lastDone(payment);
  if (earlier) return `You have paid the very same already, on ${when(earlier.time)}.`;
  const found = await session.readAccess(treasury).catch((error) => {
    if (error.message !== NO_TRUSTEE) throw error;
  });
  if (!found)
    return `That is more than is left of your allowance in this month, if ${accountName(treasury)} has given you one. Its officers can see what is left.`;
  const left = found.access.mandates.flatMap((each) =>
    each.kind === "allowance" && each.bookkeeper === session.account
      ? credits(each.credits - (each.month === monthOf(found.time) ? each.spent : 0n))
      : [],
  );
  return left.length > 0
    ? `Only ${left.join(" and ")} is left of your allowance in this month.`
    : `You are no officer of ${accountName(treasury)}, and have no allowance from it.`;
}
