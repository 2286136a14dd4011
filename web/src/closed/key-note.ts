/** The text of a post that carries keys (docs/PROTOCOL.md). Any member can send one, so none is believed for being on the ledger. */
import { Key, Signature } from "../crypto.ts";
import { bytes, type Decoded, equal, fixed, list, record, union, varint } from "../wire.ts";
import { OVERHEAD_BYTES } from "./hpke.ts";

export const SECRET_BYTES = 16;
export const WRAP_BYTES = SECRET_BYTES + OVERHEAD_BYTES;
export const MAX_DEVICES = 200;
export const MAX_GROUPS = 176;
export const MAX_PAST = 16;
export const MAX_EXCHANGED_EPOCHS = 512;

/** An account and one of its keys. */
const Holder = record({ account: varint, key: Key });
export type Holder = Decoded<typeof Holder>;

/** The same with only the key's first eight bytes. */
const Device = record({ account: varint, mark: fixed(8) });
export type Device = Decoded<typeof Device>;

export const deviceOf = ({ account, key }: Holder): Device => ({ account, mark: key.slice(0, 8) });
export const isDevice = (one: Device) => (other: Device) =>
  one.account === other.account && equal(one.mark, other.mark);
export const isHolder = (one: Holder) => (other: Holder) => one.account === other.account && equal(one.key, other.key);

const wraps = list(fixed(WRAP_BYTES), MAX_DEVICES);
const epochs = list(varint, MAX_EXCHANGED_EPOCHS);
const group = { recipient: Key, maker: Holder, devices: list(Device, MAX_DEVICES) };
const epoch = {
  recipient: Key,
  maker: Holder,
  groups: list(record({ first: varint, post: varint, maker: Device }), MAX_GROUPS),
  past: list(varint, MAX_PAST),
};
const grant = { device: Key, epochs };

/** All that says whom a note is for. Its ciphertexts open only under this very head, so none can be moved to another note. */
export const Head = union({ group: [1, group], epoch: [2, epoch], grant: [4, grant] });
export type Head = Decoded<typeof Head>;

export const KeyNote = union({
  group: [1, { ...group, wraps, signature: Signature }],
  epoch: [2, { ...epoch, wraps, pastSecrets: bytes, signature: Signature }],
  ask: [3, { asker: Holder, epochs }],
  grant: [4, { ...grant, secrets: bytes }],
});
export type KeyNote = Decoded<typeof KeyNote>;
export type Group = Extract<KeyNote, { kind: "group" }>;
export type Grant = Extract<KeyNote, { kind: "grant" }>;
export type KeyEpoch = Extract<KeyNote, { kind: "epoch" }>;

export const accountsIn = ({ devices }: Group) => [...new Set(devices.map(({ account }) => account))];

/** Of the only group that may have that account, or -1. */
export function placeOf({ groups }: KeyEpoch, account: bigint): number {
  const after = groups.findIndex(({ first }) => first > account);
  return (after < 0 ? groups.length : after) - 1;
}
