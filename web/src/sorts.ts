/** The ledger's lists (PROTOCOL.md, "Trees"). Each is in order of account. */

import { ROLES } from "./actions.ts";
import { Claim, ClaimKey } from "./claims.ts";
import { Key } from "./crypto.ts";
import { BallotPaper, Constitution, constitutionPutOff, Poll, PollKey, pollPutOff, Roll } from "./polls.ts";
import { KeyText, SpaceRecord } from "./records.ts";
import { Rent, RentOffer } from "./rent.ts";
import { Escrow, Schedule } from "./schedule.ts";
import { CreditLine, Listing, Membership, RunRecord } from "./state.ts";
import { KeyNumber, type Sort } from "./tree.ts";
import { bytes, type Codec, choice, type Decoded, fixed, flag, list, record, text, varint } from "./wire.ts";

const Nothing: Codec<true> = { read: () => true, encode: () => new Uint8Array() };

const byNumber = <V>(tag: number, owners: Sort<bigint, V>["owners"], value: Codec<V>): Sort<bigint, V> => ({
  tag,
  owners,
  key: KeyNumber,
  value,
});

/** A monthly payment as its recipient sees it. It `hasBegun` unless the month before the next was not yet due. */
const Tenancy = record({ name: text, amount: varint, nextMonth: varint, held: flag, hasBegun: flag });
export type Tenancy = Decoded<typeof Tenancy>;

const ofAccount = <K, V>(tag: number, key: Codec<K>, value: Codec<V>): Sort<K, V> => ({
  tag,
  owners: "accounts",
  key,
  value,
});

const ofSpace = <K, V>(tag: number, key: Codec<K>, value: Codec<V>): Sort<K, V> => ({
  tag,
  owners: "spaces",
  key,
  value,
});

export const sorts = {
  /** The monthly payments to an account, by payer. Anybody can set one up. */
  tenants: byNumber(2, "accounts", list(Tenancy)),
  /** Those from whom it has collected. Only their rents are its claims. */
  acceptedTenants: byNumber(30, "accounts", Nothing),
  /** Who names an account as guardian or officer, as of their last action. `proposed`: only an open motion does. */
  wards: byNumber(3, "accounts", choice(["proposed", "guardian", "officer"])),
  /** Who may read an account, each with the key that named them. That ends when the key leaves the account. */
  readers: byNumber(48, "accounts", Key),
  /** Those that a steward has set. */
  creditLines: byNumber(25, "accounts", CreditLine),
  /** These four have only the months of rent that were touched. `Dues` adds the others. */
  claims: ofAccount(32, ClaimKey, Claim),
  debts: ofAccount(33, ClaimKey, Claim),
  offers: ofAccount(34, ClaimKey, Claim),
  settled: ofAccount(35, ClaimKey, Claim),
  /** Its debts that have ended under version 4. Strangers can add to them, so read them by party. */
  paid: ofAccount(38, ClaimKey, Claim),
  /** These two have only the rents of which their mandates do not say all. `Dues.rents` adds the others. */
  rents: ofAccount(51, ClaimKey, Rent),
  rentsOwed: ofAccount(52, ClaimKey, Rent),
  /** Those that it has offered, and those that are offered to it. */
  rentOffers: ofAccount(53, ClaimKey, RentOffer),
  rentsOffered: ofAccount(54, ClaimKey, RentOffer),
  /** Those of which it is a payer, and the held credits in which it has a part. `Dues.schedules` reads both. */
  schedules: ofAccount(100, ClaimKey, Schedule),
  escrows: ofAccount(102, ClaimKey, Escrow),
  /** A treasury's bylaws. */
  constitution: { ...ofAccount(70, Nothing, Constitution), putOff: constitutionPutOff },
  /** Moderators and admins are among them. */
  members: byNumber(16, "spaces", choice(ROLES)),
  /** With the admins. */
  moderators: byNumber(17, "spaces", choice(ROLES)),
  listings: byNumber(18, "spaces", Listing),
  /** From version 4 on, the invitations that are not among its listings, since their guests' accounts show them. */
  invited: byNumber(20, "spaces", Nothing),
  /** How many rolls and polls a space has had. They are numbered together. */
  pollCount: ofSpace(64, Nothing, KeyNumber),
  rolls: byNumber(65, "spaces", Roll),
  polls: { ...byNumber(66, "spaces", Poll), putOff: pollPutOff },
  /** By treasury, for those whose officers are elected in the space. */
  bylaws: { ...byNumber(67, "spaces", Constitution), putOff: constitutionPutOff },
  /** `votersOf` and `ballotsOf` read these two. */
  voters: ofSpace(68, PollKey, bytes),
  ballots: ofSpace(69, PollKey, BallotPaper),
  /** The expired are among them. `SpaceRecords` leaves those out. */
  records: ofSpace(73, KeyText, SpaceRecord),
  accounts: byNumber(24, "coops", Nothing),
};

export const MORE_ROLES = ofAccount(1, Nothing, list(Membership));
export const SHARED_REFERENCES = byNumber(80, "accounts", KeyNumber);
export const RUNS = ofAccount(4, fixed(16), RunRecord);
export const REQUESTS = ofAccount(6, fixed(8), record({ made: varint, byRow: flag }));
export const PAID_LINKS = ofAccount(39, record({ mark: fixed(8), made: KeyNumber }), Nothing);
/** By tenant and name, the mandates that a pending motion will end or hold. */
export const RENT_STOPS = {
  ...ofAccount(50, ClaimKey, record({ due: varint, ends: flag })),
  putOff: (stop: { due: bigint; ends: boolean }, millis: bigint) => ({ ...stop, due: stop.due + millis }),
};
const Piece: Codec<Uint8Array> = { read: (reader) => reader.take(reader.remaining), encode: (piece) => piece };
export const SCHEDULED_ROWS = ofAccount(101, ClaimKey, Piece);
export const OWED_THROUGH = ofAccount(36, ClaimKey, KeyNumber);
export const CLAIMED_THROUGH = ofAccount(37, ClaimKey, KeyNumber);
