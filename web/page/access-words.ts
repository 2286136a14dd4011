/** What a change of keys, trustees or mandates will do, and how a vote stands, in words for members. */
import {
  type Access,
  type AccessChange,
  accountName,
  asMoved,
  type Forecast,
  hasKey,
  idOf,
  isLocked,
  isSameDebt,
  isSameMotion,
  isSameName,
  isSameRun,
  type Mandate,
  type Motion,
  mandateCalled,
  nameOf,
  type Operation,
  type Schedule,
  type Verdict,
} from "../src/index.ts";
import { keyWords, mandateWords, motionWords, refusal, when } from "./words.ts";

export const LOCKED = "The account is locked: it can be paid, and nothing can leave it.";
export const LEAVING = "This device is being removed, so it can only vote.";
export const VOTE_IS_OVER = "That vote is no longer open. It may have been carried already.";

export const motionOf = (change: AccessChange & { kind: "vote" | "recover" }): Motion =>
  change.kind === "vote" ? change.motion : { kind: "keepOnly", key: change.newKey.key };

const namesOf = (mandates: readonly Mandate[]) => mandates.map((each) => `“${nameOf(each)}”`).join(", ");

const goesOnWords = (pending: Access["pending"], access: Access) =>
  pending &&
  `This does not stop the vote to ${motionWords(pending.motion, access)}, which still takes effect at ${when(pending.due)}. Ask those who voted for it to take their votes back.`;

/** What the member may not expect. */
export function surprisesOf(forecast: Forecast, motion: Motion | undefined, before: Access): string[] {
  const { removedTrustees, heldMandates, inheritedMandates, endedMandates, goesOn } = forecast;
  const dismissed = removedTrustees.map(accountName).join(", ");
  const isOfMandate = motion?.kind === "grant" || motion?.kind === "cancel";
  return [
    motion?.kind === "revoke" &&
      removedTrustees.length > 1 &&
      `Too few guardians would be left to decide, so all of them go: ${dismissed}. Nobody could then give you your account back. To keep some, name others instead.`,
    heldMandates.length > 0 && `These are then not paid until the owner confirms them: ${namesOf(heldMandates)}.`,
    ...inheritedMandates.map((each) => `This goes on being paid: ${mandateWords(each)}. Stop it if it is not yours.`),
    !isOfMandate && endedMandates.length > 0 && `These payments end: ${namesOf(endedMandates)}.`,
    !isOfMandate && goesOnWords(goesOn, before),
  ].filter((words) => typeof words === "string");
}

export function timingOf(forecast: Forecast, before: Access): string[] {
  const { removedKeys, newFirstKey, locked, due } = forecast;
  const isDelayed = forecast.when === "after delay";
  return [
    forecast.when === "at once" && !forecast.goesOn && "It takes effect at once.",
    due !== undefined && `It takes effect at ${when(due)}, unless the votes change before then.`,
    forecast.when === "needs votes" && "This is one vote. It takes effect only if enough others agree.",
    removedKeys.length > 0 &&
      `Then no device or key file of ${removedKeys.map(keyWords).join(", ")} opens the account.${isDelayed ? " They cannot spend meanwhile." : ""}`,
    newFirstKey && `Where you are a guardian or an officer, the device ${keyWords(newFirstKey)} then votes for you.`,
    locked && "From now on the account is locked: it can be paid, and nothing can leave it.",
    !locked && isLocked(before) && "The account is then no longer locked.",
  ].filter((words) => typeof words === "string");
}

/** The ledger has one verdict for several mistakes. */
export function whyRefused(verdict: Verdict, change: AccessChange, access: Access): string {
  if (change.kind === "addKey" || change.kind === "rotateKey") {
    if (verdict !== "unfit change") return refusal(verdict);
    return hasKey(access, change.newKey.key)
      ? "The account has that device already."
      : "The account has eight keys, which is as many as it can have. Remove one first.";
  }
  const motion = motionOf(change);
  if (verdict === "not due" && motion.kind === "grant") {
    return `“${nameOf(motion.mandate)}” has been paid in this month already. Start next month.`;
  }
  if (verdict !== "unfit change") return refusal(verdict);
  if (motion.kind === "withdraw") return VOTE_IS_OVER;
  const { keys, board, mandates } = access;
  if (motion.kind !== "grant" && isInEffect(motion, access)) return "That is so already.";
  if (motion.kind === "grant" && mandates.length >= 16) return "The account has 16 standing payments. Stop one first.";
  if (motion.kind === "appoint" && motion.board.trustees.some(({ account }) => account === change.account)) {
    return "An account cannot be its own guardian or officer.";
  }
  if (motion.kind === "revoke" && hasKey(access, motion.key) && keys.length === 1)
    return "An account's last key cannot be removed.";
  if (motion.kind === "revoke" && !hasKey(access, motion.key) && board.trustees.length <= board.quorum) {
    return "Too few officers would be left to decide. Name others instead.";
  }
  return board.areOfficers ? "You back as many motions as an officer can. Take a vote back first." : refusal(verdict);
}

export function isInEffect(motion: Motion, access: Access): boolean {
  switch (motion.kind) {
    case "keepOnly":
      return access.keys.length === 1 && hasKey(access, motion.key);
    case "revoke":
      return !hasKey({ keys: [...access.keys, ...access.board.trustees.map(({ key }) => key)] }, motion.key);
    case "appoint":
      return isSameMotion(motion, { kind: "appoint", board: access.board });
    case "grant":
      return mandateCalled(access, nameOf(motion.mandate)) !== undefined && !isOpen(motion, access);
    case "pay":
    case "payDebt":
    case "claim":
    case "rent":
    case "escrow":
    case "bylaws":
    case "lapse":
      return false;
    case "cancel":
      return true;
    case "halt":
      return isLocked(access) && !access.pending;
    case "withdraw":
      return !access.pending;
  }
}

const isOpen = (cast: Motion, access: Access) =>
  access.votes.some(({ motion }) => isSameMotion(motion, asMoved(access, cast)));

/** What has come of a vote so far. */
export function standingWords(motion: Motion, access: Access): string {
  const { pending } = access;
  const lock = isLocked(access) ? ` ${LOCKED}` : "";
  if (isInEffect(motion, access)) return `It has taken effect.${lock}`;
  if (pending && isSameMotion(pending.motion, motion)) {
    return `It takes effect at ${when(pending.due)}, unless the votes change before then.${lock}`;
  }
  const outlook = isOpen(motion, access) ? "It takes effect only if enough others agree." : "The vote on it has ended.";
  return `${goesOnWords(pending, access) ?? outlook}${lock}`;
}

/** The account on which that action has cast a vote, if it has. */
export function wardOf(operation: Operation, verdict: Verdict): bigint | undefined {
  if (operation.kind === "vote" || operation.kind === "recover") return operation.account;
  if (verdict !== "approved") return undefined;
  if (operation.kind === "payDebt") return operation.payer;
  return "treasury" in operation ? operation.treasury : "account" in operation ? operation.account : undefined;
}

export const isForSchedule = (motion: Motion, schedule: Schedule) =>
  motion.kind === "grant" && motion.mandate.kind === "forRun" && isSameRun(motion.mandate.run, idOf(schedule));

/** Whether what an officer has approved by that action still waits for the others. */
export function isAwaited(approval: Operation, { votes }: Access): boolean {
  return votes.some(({ motion }) => {
    if (approval.kind === "payFrom") {
      const { recipient, amount, reference = "" } = approval;
      return (
        motion.kind === "pay" &&
        motion.recipient === recipient &&
        motion.amount === amount &&
        isSameName(motion.reference, reference)
      );
    }
    if (approval.kind === "payDebt") {
      const { debt, paid, amount } = approval;
      return (
        motion.kind === "payDebt" && motion.paid === paid && motion.amount === amount && isSameDebt(motion.debt, debt)
      );
    }
    if (approval.kind === "changeClaim") {
      const { change } = approval;
      return (
        motion.kind === "claim" &&
        isSameName(motion.change.name, change.name) &&
        isSameMotion(motion, { kind: "claim", change: { ...change, name: motion.change.name } })
      );
    }
    if (approval.kind === "changeRent") {
      const { change } = approval;
      return (
        motion.kind === "rent" &&
        isSameName(motion.change.name, change.name) &&
        isSameMotion(motion, { kind: "rent", change: { ...change, name: motion.change.name } })
      );
    }
    if (approval.kind === "approveSchedule") return isForSchedule(motion, approval.schedule);
    if (approval.kind === "settleEscrow") return isSameMotion(motion, { kind: "escrow", payout: approval.payout });
    return approval.kind === "adoptBylaws" && isSameMotion(motion, { kind: "bylaws", bylaws: approval.bylaws });
  });
}
