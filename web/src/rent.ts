/** A repeating invoice, its offer, and the changes of both (PROTOCOL.md, "Rents"). Days count from 1970. */
import { isPayableName, LAST_DAY } from "./claims.ts";
import { HIGHEST_ACCOUNT } from "./numbering.ts";
import { Name } from "./run-id.ts";
import { choice, type Decoded, list, record, varint, where } from "./wire.ts";

const DAY_MILLIS = 86_400_000;
const END_DAY = LAST_DAY + 1n;
const ALL_MONTHS = 96_360n;

/** Of a raise, and of a tenant's leaving. */
export const NOTICE_DAYS = 30n;

export const firstDayOf = (month: bigint) =>
  month >= ALL_MONTHS ? END_DAY : BigInt(Date.UTC(1970, Number(month)) / DAY_MILLIS);

export function monthOfDay(day: bigint): bigint {
  const date = new Date(Number(day) * DAY_MILLIS);
  return BigInt(12 * (date.getUTCFullYear() - 1970) + date.getUTCMonth());
}

/**
 * What it costs from its first unsettled day on: from each step's day so much a month, or nothing. The months before `firmMonths`
 * stay owed whatever becomes of its mandate, of which `collecting` tells.
 */
export const Rent = record({
  name: Name,
  steps: list(record({ day: varint, amount: varint }), 16),
  ceiling: varint,
  firmMonths: varint,
  collecting: choice(["allowed", "held", "stopped"]),
});
export type Rent = Decoded<typeof Rent>;

/** A landlord's terms, which owe nothing until the tenant accepts them. Without an end, `lastDay` is `LAST_DAY`. */
export const RentOffer = record({ name: Name, amount: varint, firstDay: varint, lastDay: varint });
export type RentOffer = Decoded<typeof RentOffer>;

/** What a monthly mandate stands for, if its rent has no record. */
export function rentOfMandate(mandate: { name: string; amount: bigint; nextMonth: bigint; held?: boolean }): Rent {
  const { name, amount, nextMonth, held } = mandate;
  const steps = nextMonth < ALL_MONTHS ? [{ day: firstDayOf(nextMonth), amount }] : [];
  return { name, steps, ceiling: amount, firmMonths: 0n, collecting: held ? "held" : "allowed" };
}

/** Whether it is on its landlord's terms, and so is owed until it is ended, with or without a mandate. */
export const isStated = ({ firmMonths }: Rent) => firmMonths === ALL_MONTHS;

/** A held mandate may be a thief's, so its payer has yet to agree to the later months. */
export const isAgreed = ({ collecting, firmMonths }: Rent, month: bigint) =>
  collecting !== "held" || month < firmMonths;

export const amountOn = ({ steps }: Rent, day: bigint) => steps.findLast((step) => step.day <= day)?.amount ?? 0n;

/** Each day costs an equal share of its amount, and the sum is rounded down, but not to nothing. */
export function amountOfMonth({ steps }: Rent, month: bigint): bigint {
  const [first, end] = [firstDayOf(month), firstDayOf(month + 1n)];
  const within = (day = END_DAY) => (day < first ? first : day > end ? end : day);
  const sum = steps.reduce((all, { day, amount }, at) => all + amount * (within(steps[at + 1]?.day) - within(day)), 0n);
  return sum > 0n ? sum / (end - first) || 1n : 0n;
}

/** The first month from that one on in which it runs. */
export function nextMonthOf(rent: Rent, from = 0n): bigint | undefined {
  if (amountOn(rent, firstDayOf(from)) > 0n) return from;
  const step = rent.steps.find(({ day, amount }) => amount > 0n && day > firstDayOf(from));
  return step && monthOfDay(step.day);
}

export function firmThrough(rent: Rent, month: bigint): Rent {
  return month < rent.firmMonths ? rent : { ...rent, firmMonths: month + 1n };
}

/**
 * Once its mandate is held or has ended. One that its tenant set up then ends too.
 * @param runningMonth the last that stays owed, unless the mandate was held already
 */
export function stoppedRent(rent: Rent, collecting: "held" | "stopped", runningMonth: bigint): Rent {
  const firm = { ...(rent.collecting === "held" ? rent : firmThrough(rent, runningMonth)), collecting };
  if (collecting === "held" || isStated(rent)) return firm;
  const day = firstDayOf(firm.firmMonths);
  const steps = rent.steps.filter((step) => step.day < day);
  return { ...firm, steps: steps.at(-1)?.amount ? [...steps, { day, amount: 0n }] : steps };
}

const FIELDS = {
  offer: ["amount", "firstDay", "lastDay"],
  withdraw: [],
  amend: ["amount", "firstDay"],
  end: ["lastDay"],
  accept: ["amount", "firstDay", "lastDay", "ceiling"],
  decline: [],
  allow: ["ceiling"],
  "give notice": ["lastDay"],
} as const;
type Deed = keyof typeof FIELDS;
const NUMBERS = ["amount", "firstDay", "lastDay", "ceiling"] as const;
const has = (deed: Deed, field: (typeof NUMBERS)[number]) => (FIELDS[deed] as readonly string[]).includes(field);

const AnyChange = record({
  deed: choice(Object.keys(FIELDS) as Deed[]),
  party: where(varint, (party) => party <= HIGHEST_ACCOUNT, "no account has such a number"),
  name: Name,
  amount: varint,
  firstDay: varint,
  lastDay: varint,
  ceiling: varint,
});
/** Each says how the rent is to stand, so none does more if it is repeated. A field that its deed has no use for is 0. */
export type RentChange = Decoded<typeof AnyChange>;

const CHECKS: readonly [(change: RentChange) => boolean, string][] = [
  [(change) => NUMBERS.every((field) => has(change.deed, field) || !change[field]), "that cannot be done to a rent"],
  [({ deed, amount }) => !has(deed, "amount") || amount >= 1n, "a rent's amount must be above zero"],
  [
    ({ deed, amount, ceiling }) => !has(deed, "ceiling") || (ceiling >= amount && ceiling >= 1n),
    "a rent's ceiling must be at least its amount",
  ],
  [
    ({ deed, firstDay, lastDay }) =>
      firstDay <= LAST_DAY && lastDay <= LAST_DAY && (!has(deed, "lastDay") || firstDay <= lastDay),
    "a rent lasts from 1970 to 9999, and does not end before it begins",
  ],
  [
    ({ deed, name }) => (deed !== "offer" && deed !== "accept") || isPayableName(name),
    "a rent needs a name of at most 64 bytes, by which it is paid",
  ],
];
export const RentChange = CHECKS.reduce((codec, [holds, why]) => where(codec, holds, why), AnyChange);

/**
 * A landlord can offer, withdraw, amend and end. A tenant can accept, decline, give notice, and allow: that sets the ceiling, and lets
 * the landlord collect again.
 * @param account the signer's, or a treasury that they are an officer of
 */
export const changeRent = (
  account: bigint,
  deed: Deed,
  { party, name, amount, firstDay, lastDay, ceiling }: Pick<RentChange, "party" | "name"> & Partial<RentChange>,
) =>
  ({
    kind: "changeRent",
    account,
    change: {
      deed,
      party,
      name,
      amount: amount ?? 0n,
      firstDay: firstDay ?? 0n,
      lastDay: lastDay ?? (deed === "offer" || deed === "accept" ? LAST_DAY : 0n),
      ceiling: ceiling ?? (deed === "accept" ? (amount ?? 0n) : 0n),
    },
  }) as const;
