import type { Member } from "../member.ts";
import type { Envelopes } from "./envelopes.ts";
import { epochsAmong, type KeyLog, RECENT_NOTES } from "./key-log.ts";
import {
  accountsIn,
  type Device,
  deviceOf,
  type Group,
  type Holder,
  isDevice,
  isHolder,
  type KeyEpoch,
  MAX_DEVICES,
  MAX_GROUPS,
  MAX_PAST,
} from "./key-note.ts";
import type { Closed, SpaceView } from "./space-view.ts";

/** A smaller group is made anew, with its neighbours if they are too. */
const MIN_KEPT_DEVICES = 64;
/** An account's devices stay together, so a group needs room for one more account. */
const FILLED_DEVICES = MAX_DEVICES - 8;

/** Judges a space's key epoch, and makes the notes for the next. */
export class Renewal {
  constructor(
    private readonly view: SpaceView,
    private readonly log: KeyLog,
    private readonly envelopes: Envelopes,
    private readonly own: Member,
    /** As whoever seals must. A visitor checks only their own keys, or each would read every card. */
    private readonly checksEveryMember = true,
  ) {}

  /** Whether this device can read what is sealed for it, and no key that is known to have left can. */
  async isSound(space: Closed, number: bigint): Promise<boolean> {
    const { view, log } = this;
    const epoch = await log.epoch(number);
    if (!epoch || !(await log.unwrap(number)) || !this.envelopes.isSignedFor(epoch, space.secrecy.turn - 1n))
      return false;
    if (this.checksEveryMember) await log.fetch(epoch.groups.map(({ post }) => post));
    const checked = this.checksEveryMember ? await view.members() : [this.own.account];
    const holders = await view.holdersOf(checked);
    const devices = byAccount(holders);
    for (const member of checked) {
      const group = await log.groupOf(number, member);
      if (!group || !agrees(group, member, devices)) return false;
    }
    const isMaker = isHolder(epoch.maker);
    return (
      epoch.groups.every(
        ({ maker }) => !checked.includes(maker.account) || devices.get(maker.account)?.some(isDevice(maker)),
      ) &&
      (holders.some(isMaker) || (await view.membersAmong([epoch.maker.account])).some(isMaker))
    );
  }

  /**
   * Read the space before this reads its members: the ledger then refuses the key epoch if they have changed since, whatever a node has hidden.
   * @param posted groups of earlier tries, to which it adds those that it posts
   * @param post puts a group on the ledger, and gives its number
   * @param wanted the key epochs that it is to carry, as far as there is room and the space shows its past. By default, the recent ones
   */
  async next(
    space: Closed,
    posted: bigint[],
    post: (group: Group) => Promise<bigint>,
    wanted?: bigint[],
  ): Promise<KeyEpoch> {
    const { log, envelopes, own } = this;
    const { secrecy } = space;
    const members = await this.view.members();
    const last = (await log.back(secrecy, 8 * RECENT_NOTES, ({ note }) => note?.kind === "epoch")).at(-1)?.note;
    const earlier = last?.kind === "epoch" ? last.groups.map((group) => group.post) : [];
    const groups = await this.#stillSound(
      [...posted.toReversed(), ...earlier],
      members,
      new Set(this.checksEveryMember ? members : [own.account]),
    );
    let lacking = await this.#divide(members, [...groups.values()]);
    if (groups.size + lacking.length > MAX_GROUPS) {
      groups.clear();
      lacking = await this.#divide(members, []);
    }
    if (lacking.length > MAX_GROUPS)
      throw new Error("the space's members have over 33,000 devices between them; remove some");
    const sending = [];
    for (const holders of lacking) {
      const group = await envelopes.newGroup(own.account, own.key, holders);
      const sent = post(group).then((number) => {
        posted.push(number);
        groups.set(number, group);
      });
      // It is awaited below, and may fail before then.
      sent.catch(() => {});
      sending.push(sent);
    }
    await Promise.all(sending);
    const past = secrecy.showsPast ? (wanted ?? epochsAmong(await log.back(secrecy))).slice(0, MAX_PAST) : [];
    return envelopes.newEpoch(secrecy.turn, own.account, own.key, groups, await log.secretsOf(secrecy, past));
  }

  /** A group's secret is known to its devices and to its maker. So it may be kept while all of those are members, whoever made it. */
  async #stillSound(posts: bigint[], members: bigint[], checked: Set<bigint>): Promise<Map<bigint, Group>> {
    const { view, log } = this;
    await log.fetch(posts);
    const large = new Map<bigint, Group>();
    for (const post of posts) {
      const group = await log.group(post);
      if (group && group.devices.length >= MIN_KEPT_DEVICES) large.set(post, group);
    }
    const makers = await view.membersAmong([...large.values()].map(({ maker }) => maker.account));
    const devices = byAccount(await view.holdersOf(large.size > 0 ? [...checked] : []));
    const [covered, sound] = [new Set<bigint>(), new Map<bigint, Group>()];
    for (const [post, group] of large) {
      const accounts = accountsIn(group);
      const start = members.indexOf(accounts[0] as bigint);
      const isSound =
        accounts.every((account, at) => members[start + at] === account && !covered.has(account)) &&
        makers.some(isHolder(group.maker)) &&
        this.envelopes.isSigned(group) &&
        accounts.every((account) => !checked.has(account) || agrees(group, account, devices)) &&
        (!accounts.includes(this.own.account) || (await log.secretOfGroup(group)));
      if (!isSound) continue;
      for (const account of accounts) covered.add(account);
      sound.set(post, group);
    }
    return sound;
  }

  /** The devices of the members between the groups that are kept, in even groups. */
  async #divide(members: bigint[], kept: Group[]): Promise<Holder[][]> {
    const covered = new Set(kept.flatMap(accountsIn));
    const bounds = kept.flatMap(({ devices }) => devices[0]?.account ?? []);
    const stretches = [...bounds, 0n].map((): Holder[] => []);
    const lacking = members.filter((member) => !covered.has(member));
    const holders = await this.view.holdersOf(lacking);
    const withKeys = new Set(holders.map(({ account }) => account));
    for (const account of lacking) if (!withKeys.has(account)) holders.push({ account, key: this.own.key.publicKey });
    for (const holder of holders.sort((one, other) => Number(one.account - other.account))) {
      stretches[bounds.filter((bound) => bound < holder.account).length]?.push(holder);
    }
    return stretches.flatMap(evenly);
  }
}

function evenly(holders: Holder[]): Holder[][] {
  const size = holders.length / Math.ceil(holders.length / FILLED_DEVICES);
  const groups: Holder[][] = [];
  for (const holder of holders) {
    const last = groups.at(-1);
    if (last && (last.length < size || last.at(-1)?.account === holder.account)) last.push(holder);
    else groups.push([holder]);
  }
  return groups;
}

function byAccount(holders: readonly Holder[]): Map<bigint, Device[]> {
  const devices = new Map<bigint, Device[]>();
  for (const holder of holders) devices.set(holder.account, [...(devices.get(holder.account) ?? []), deviceOf(holder)]);
  return devices;
}

/** An account keeps no key while it is being recovered. It is listed with the maker's, so that it can ask for the secret afterwards. */
function agrees({ devices, maker }: Group, member: bigint, kept: Map<bigint, Device[]>): boolean {
  const proved = kept.get(member) ?? [deviceOf({ account: member, key: maker.key })];
  const areAmong = (some: readonly Device[], all: readonly Device[]) =>
    some.every((device) => device.account !== member || all.some(isDevice(device)));
  return areAmong(devices, proved) && areAmong(proved, devices);
}
