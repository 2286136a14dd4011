/** A rent's terms, and their changes, in words for members. */
import { accountName, LAST_DAY, type Rent, type RentChange, type RentOffer, type Verdict } from "../src/index.ts";
import { credits, refusal } from "./words.ts";

const DAY_MILLIS = 86_400_000;

export const dayWords = (day: bigint) => new Date(Number(day) * DAY_MILLIS).toUTCString().slice(5, 16);

export function dayIn(written: string): bigint {
  const millis = Date.parse(written);
  if (!(millis > 0) || new Date(millis).toISOString().slice(0, 10) !== written)
    throw new RangeError("Write the day like 2027-05-31.");
  return BigInt(millis / DAY_MILLIS);
}

export const offerWords = ({ amount, firstDay, lastDay }: RentOffer) =>
  `${credits(amount)} a month from ${dayWords(firstDay)}${lastDay === LAST_DAY ? "" : ` through ${dayWords(lastDay)}`}`;

export const stepsWords = ({ steps }: Rent) =>
  steps
    .map(({ day, amount }) =>
      amount ? `${credits(amount)} a month from ${dayWords(day)}` : `last day ${dayWords(day - 1n)}`,
    )
    .join(", ") || "over";

export function rentChangeWords(change: RentChange): string {
  const [who, rent] = [accountName(change.party), `the rent “${change.name}”`];
  switch (change.deed) {
    case "offer":
      return `offer ${who} ${rent}, at ${offerWords(change)}`;
    case "withdraw":
      return `withdraw the offer of ${rent} to ${who}`;
    case "amend":
      return `set ${rent} of ${who} to ${credits(change.amount)} a month from ${dayWords(change.firstDay)}`;
    case "end":
      return `end ${rent} of ${who} with ${dayWords(change.lastDay)}`;
    case "accept":
      return `accept ${rent} from ${who}, at ${offerWords(change)}, and let them collect up to ${credits(change.ceiling)} a month`;
    case "decline":
      return `decline ${rent} from ${who}`;
    case "allow":
      return `let ${who} collect up to ${credits(change.ceiling)} a month for ${rent}`;
    case "give notice":
      return `give ${who} notice that ${rent} ends with ${dayWords(change.lastDay)}`;
  }
}

const REFUSALS: Partial<Record<Verdict, string>> = {
  "not due":
    "A rent cannot begin in a month that is over, nor in or before one that is paid, forgiven or written down as owed under its name.",
  "claim exists": "The tenant has accepted those terms already.",
  "no such claim": "Those terms are not on offer, or no such rent is left to pay on that day.",
  "unfit change": "It ends earlier already, or has too many unpaid changes, or the account has 16 mandates.",
};

export const rentRefusal = (verdict: Verdict) => REFUSALS[verdict] ?? refusal(verdict);
