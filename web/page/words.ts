/** Everything that the protocol can say, in words for members. */
import {
  type AnyEntry,
  accountName,
  Malformed,
  NoAnswer,
  type Operation,
  type Reason,
  type Setback,
  Unproved,
  type Verdict,
} from "../src/index.ts";

// Not toLocaleString, whose first call costs a slow phone a tenth of a second.
export const figure = (number: bigint | number) => String(number).replace(/(?<!\.\d*)\B(?=(\d{3})+(?!\d))/g, ",");
export const counted = (number: bigint | number, thing: string) =>
  `${figure(number)} ${thing}${Number(number) === 1 ? "" : "s"}`;
export const credits = (amount: bigint) => counted(amount, "credit");
export const hostOf = (node: string) => new URL(node).host;
export const sentence = (words: string) => `${words.charAt(0).toUpperCase()}${words.slice(1).replace(/\.$/, "")}.`;

/** As in "05 Jan 2027, 14:03", in the device's time zone. Like `figure`, it keeps clear of Intl. */
export function when(millis: bigint): string {
  const date = new Date(Number(millis));
  const [, month, day, year] = date.toDateString().split(" ");
  return year ? `${day} ${month} ${year}, ${date.toTimeString().slice(0, 5)}` : "a time beyond the calendar";
}

export function span(millis: number): string {
  const units = { day: 86_400_000, hour: 3_600_000, minute: 60_000 };
  const [unit, size] = Object.entries(units).find(([, each]) => millis >= 2 * each) ?? ["second", 1_000];
  return counted(Math.floor(millis / size), unit);
}

export const ageWarning = (millis: number) =>
  millis > 0
    ? `No node has a current answer: the newest is ${span(millis)} old. The nodes that were asked lag or lie, or the network stands still, or this device's clock is ahead.`
    : `The newest answer is dated ${span(-millis)} from now. Either this device's clock is behind, or the network's is ahead.`;

export function operationWords(operation: Operation): string {
  switch (operation.kind) {
    case "transfer":
      return `Pay ${credits(operation.amount)} to ${accountName(operation.recipient)}${operation.reference ? ` for “${operation.reference}”` : ""}`;
    case "payBatch":
      return `Pay ${counted(operation.rows.length, "row")} of the run “${operation.run.name}”`;
    case "enrol":
      return "Enrol a member";
    case "rotateKey":
      return "Change to a new key";
    case "createSpace":
      return "Start a space";
    case "invite":
      return `Invite ${accountName(operation.member)} to space ${operation.space}`;
    case "join":
      return `Join space ${operation.space}`;
    case "leave":
      return `Leave space ${operation.space}`;
    case "setRole":
      return `Set the role of ${accountName(operation.member)} in space ${operation.space} to ${operation.role}`;
    case "post":
      return `Post to space ${operation.space}`;
    case "erase":
      return `Erase post ${operation.post}`;
    case "appointSteward":
      return "Appoint a steward";
    case "propose":
      return "Propose a change to the network";
    case "approve":
      return `Approve proposal ${operation.proposal}`;
    case "enact":
      return operation.change.kind === "issue"
        ? `Issue ${credits(operation.change.amount)} to ${accountName(operation.change.recipient)}`
        : `Enact proposal ${operation.proposal}`;
    case "setPublicAddress":
      return "Change a node's public address";
    case "attest":
      return "Say how much an archive holds";
    case "dismissSteward":
      return `Dismiss the steward ${accountName(operation.account)}`;
    case "setFrozen":
      return `${operation.frozen ? "Freeze" : "Unfreeze"} ${accountName(operation.account)}`;
  }
}

export function entryWords(entry: AnyEntry): { who: string; what: string } {
  if ("ruling" in entry) return { who: "The network", what: "Rule on nodes that lied" };
  if ("action" in entry)
    return { who: `Account ${accountName(entry.action.signer)}`, what: operationWords(entry.action.operation) };
  const { payer, run, recipient, amount } = entry.payment;
  return {
    who: `Account ${accountName(payer)}`,
    what: `${operationWords({ kind: "transfer", recipient, amount })}, in the run “${run}”`,
  };
}

const REFUSALS: Partial<Record<Verdict, string>> = {
  "no such account": "There is no account with that number.",
  "no such space": "There is no space with that number.",
  "no such post": "There is no such post.",
  "insufficient funds": "There were not enough credits in the account.",
  "not a steward": "Only a co-op's steward can enrol members.",
  "coop has left": "Your co-op has no seat in the federation, so it cannot enrol members.",
  "not invited": "That space is by invitation only. Ask one of its admins or moderators.",
  "already in space": "That member is in the space already.",
  "not in space": "That needs a member of the space.",
  "not an admin": "Only an admin of the space can do that.",
  "not a moderator": "Only an admin or a moderator of the space can do that.",
  "last admin": "A space needs an admin. Make somebody else one first.",
  "too many spaces": "That member is in as many spaces as one can be.",
  "too many invitations": "That member has too many invitations waiting.",
  "not the author": "Only its author can erase a post.",
  "already erased": "That post was erased already.",
};

export const refusal = (verdict: Verdict) => REFUSALS[verdict] ?? sentence(`the rules say: ${verdict}`);

const SETBACKS: Partial<Record<Reason, string>> = {
  unreachable: "cannot be reached",
  silent: "is slow to answer",
  forged: "gave an answer that failed its check",
  "wrong-network": "belongs to a different network",
  "wrong-key": "does not know this key as the account's",
  frozen: "says that this account is frozen",
  "too-many": "asks us to slow down",
  overloaded: "is busy, or cannot reach enough of the others",
  "not-ready": "is starting or catching up",
  outdated: "has only an old answer",
  behind: "has fallen behind",
  "already-used": "has no receipt for it",
  "not-found": "no longer keeps that",
  "outcome-unknown": "has no word of it yet",
};

export function setbackWords({ node, reason, overQuota }: Setback): string {
  if (!overQuota) return `The node at ${hostOf(node)} ${SETBACKS[reason] ?? "would not take it"}.`;
  const { isCoops, quota, retryAfterSeconds } = overQuota;
  const outlook =
    retryAfterSeconds > 0n ? `has room again in ${span(1000 * Number(retryAfterSeconds))}` : "does not refill";
  return `The node at ${hostOf(node)} says that your ${isCoops ? "co-op" : "account"}'s ${quota} quota is used up, and ${outlook}.`;
}

export function complaint(error: unknown): string {
  if (error instanceof NoAnswer) return `No node could be asked, so nothing was done. ${setbackWords(error.last)}`;
  return sentence((error as Error).message);
}

export function receiptFault(error: unknown): string {
  if (error instanceof Unproved) return `The ${error.check} check failed: ${error.message}.`;
  return error instanceof Malformed ? `The file is damaged, or is not a receipt: ${error.message}.` : complaint(error);
}
