import type { Action } from "./actions.ts";
import {
  type Anchor,
  blockHash,
  CertifiedHeader,
  EpochChange,
  type EpochId,
  Genesis,
  genesisHeader,
  Header,
  idAfterVersion1,
  NEWEST_VERSION,
  networkId,
  networkIdOfEncoded,
  type Roster,
  rosterHash,
  type Seat,
  shareMessage,
  signerIndices,
  supermajority,
} from "./blocks.ts";
import { BlockKeys, hash, included, type Ordinates } from "./crypto.ts";
import { opens } from "./opening.ts";
import { Outcome } from "./outcome.ts";
import { openProof, type Query, type Reading, type StateProof } from "./queries.ts";
import { type AnyEntry, isRestart, RECEIPT_FILE_LABEL, type Receipt, ReceiptFile, transactionOf } from "./receipts.ts";
import { headersSealedIn, SettledHeaders, type ShownHeaders } from "./sealed-headers.ts";
import { Unit } from "./unit.ts";
import { prove, Unproved } from "./unproved.ts";
import { concat, decode, equal, fromHex, Reader, toHex } from "./wire.ts";

const MAX_REMEMBERED_HEADERS = 1024;

/** What a verifier has learnt, in a form that IndexedDB or `v8.serialize` can keep. */
export interface Learnt {
  readonly genesis: Uint8Array;
  readonly changes: readonly Uint8Array[];
  readonly ordinates: Ordinates;
}

interface Lineage {
  readonly genesis: Genesis;
  readonly changes: readonly EpochChange[];
}

/** Starts from the network id alone, and believes only what follows from it. It never touches the network. */
export class Verifier {
  #genesis: Genesis | undefined;
  /** Those of an earlier run stay encoded until they are needed, which most never are. */
  #changes: (EpochChange | Uint8Array)[] = [];
  #keys = new BlockKeys();
  /** By header and certificate together, so that a spoiled certificate cannot ride on a good one. */
  readonly #checked = new Set<string>();
  /** A feed's entries share one header and certificate by the thousand, and so do a gateway's answers. */
  #lastChecked: CertifiedHeader | undefined;

  /** Among `#changes`, once they have been looked for. */
  #restarts: Header[] | undefined;
  #newestBlockTime = 0n;
  /** These two hold hashes, in hexadecimal. */
  readonly #trustedRestarts = new Set<string>();
  readonly #leftBranches = new Set<string>();
  readonly #settled = new SettledHeaders(
    (header) => blockHash(this.network, header),
    (epoch) => this.#endOf(Number(epoch)),
  );

  constructor(readonly network: Uint8Array) {}

  static of(networkInHex: string): Verifier {
    if (!/^[0-9a-f]{64}$/i.test(networkInHex)) throw new RangeError("a network id is 64 letters and digits");
    return new Verifier(fromHex(networkInHex));
  }

  /** Unknown until a node has answered. */
  get foundingTime(): bigint | undefined {
    return this.#genesis?.time;
  }

  /** Likewise. */
  get unit(): Unit | undefined {
    return this.#genesis && (this.#genesis.unit ?? Unit.CREDITS);
  }

  get knownRosters(): number {
    return this.#genesis ? this.#changes.length + 1 : 0;
  }

  /** Of the protocol, in the newest epoch that it knows. */
  get version(): bigint | undefined {
    return this.#genesis && this.roster(BigInt(this.#changes.length)).version;
  }

  /** The network's version of the protocol, if it has certified one that this library does not know. */
  get unknownVersion(): bigint | undefined {
    const { version } = this;
    return version && version > NEWEST_VERSION ? version : undefined;
  }

  /** For `recall`. It first unpacks those of the newest roster's keys that have not signed yet. */
  async learnt(): Promise<Learnt> {
    await this.#keys.unpack(this.roster(BigInt(this.#changes.length)).seats.map((seat) => seat.blockKey));
    const changes = this.#changes.map((each) => (each instanceof Uint8Array ? each : EpochChange.encode(each)));
    return { genesis: Genesis.encode(this.#genesis as Genesis), changes, ordinates: this.#keys.ordinates };
  }

  /**
   * Takes up where an earlier run left off, before anything else is learnt. The signatures on the changes of roster are not
   * checked again, so keep `learnt` only where you keep the network id. If it is found damaged, nothing is taken from it.
   */
  recall({ genesis, changes, ordinates }: Learnt): void {
    prove(equal(networkIdOfEncoded(genesis), this.network), "network", "it belongs to another network");
    const newest = changes.slice(-1).map(decodeChange);
    this.#genesis = decode(Genesis, genesis);
    this.#believe([...changes.slice(0, -1), ...newest]);
    for (const [key, ordinate] of ordinates) this.#keys.ordinates.set(key, ordinate);
  }

  roster(epoch: bigint): Roster {
    const roster = epoch === 0n ? this.#genesis?.roster : this.#change(Number(epoch) - 1)?.next;
    prove(roster, "roster", `nothing shows who the nodes of epoch ${epoch} are`);
    return roster;
  }

  /** As far as it knows. A network that was founded in that version or a later one always had. */
  hadReachedBefore(version: bigint, time: bigint): boolean {
    if (!this.#genesis || this.#genesis.roster.version >= version) return this.#genesis !== undefined;
    return (this.lastTimeBefore(version) ?? time) < time;
  }

  /** That of the last block under an older version, if the network had one and has left it. */
  lastTimeBefore(version: bigint): bigint | undefined {
    if (!this.#genesis || this.#genesis.roster.version >= version) return undefined;
    const last = this.#changes.findIndex((_, at) => this.roster(BigInt(at + 1)).version >= version);
    return last < 0 ? undefined : (this.#endOf(last) as Header).time;
  }

  hadLeftVersion1Before(time: bigint): boolean {
    return this.hadReachedBefore(2n, time);
  }

  /** Of the newest epoch that it knows. */
  get epochId(): EpochId {
    return this.#idAfter(this.#change(this.#changes.length - 1)?.last.header);
  }

  /** The first epoch since the last restart, or since the genesis. Within one branch nothing is ever given up. */
  get branch(): EpochId {
    return this.#idAfter(this.restartsFrom(0n).at(-1));
  }

  contains({ number, hash }: EpochId): boolean {
    return number <= this.#changes.length && equal(hash, this.#idAfter(this.#endOf(Number(number) - 1)).hash);
  }

  /** Whether it has gone over from that branch to another history. */
  hasLeft(branch: EpochId): boolean {
    return this.#leftBranches.has(toHex(branch.hash));
  }

  /** What new actions and links name. It is undefined until the network's first rescue under version 4. */
  get history(): Uint8Array | undefined {
    const restart = this.#beginningsOfHistories().at(-1);
    return restart && this.#historyAfter(restart);
  }

  /** The restart that ended that history, if one that this verifier knows did. */
  endOfHistory(history: Uint8Array | undefined): Header | undefined {
    const restarts = this.#beginningsOfHistories();
    if (!history) return restarts[0];
    const begun = restarts.findIndex((restart) => equal(this.#historyAfter(restart), history));
    return begun < 0 ? undefined : restarts[begun + 1];
  }

  /** Whether no block after that one can give the action a position, since its expiry is past or a rescue has ended its history. */
  hasExpired({ expiry, history }: Pick<Action, "expiry" | "history">, { time, height }: Header): boolean {
    const end = this.endOfHistory(history);
    return (expiry > 0n && time > expiry) || (end !== undefined && height >= end.height);
  }

  #beginningsOfHistories(): Header[] {
    return this.restartsFrom(0n).filter(({ epoch }) => this.roster(epoch).version >= 4n);
  }

  #historyAfter(restart: Header): Uint8Array {
    return blockHash(this.network, restart).slice(0, 8);
  }

  /** The blocks with which rescues have ended that epoch or later ones, the oldest first. */
  restartsFrom(epoch: bigint): Header[] {
    this.#restarts ??= this.#changes.map((_, at) => this.#endOf(at) as Header).filter(isRestart);
    return this.#restarts.filter((restart) => restart.epoch >= epoch);
  }

  /**
   * Follows the history that has the restart of this hash, even where the keys that it knows do not vouch for that. Take the hash
   * from the operators, with as much care as the network id.
   */
  trustRestart(hashInHex: string): void {
    if (!/^[0-9a-f]{64}$/i.test(hashInHex)) throw new RangeError("a restart's hash is 64 letters and digits");
    this.#trustedRestarts.add(hashInHex.toLowerCase());
  }

  /** Its history is known to have a block of that time. */
  hasRunUntil(time: bigint): void {
    if (time > this.#newestBlockTime) this.#newestBlockTime = time;
  }

  /** Another verifier, which knows no end of that epoch yet. */
  upTo(epoch: bigint): Verifier {
    const earlier = new Verifier(this.network);
    earlier.#genesis = this.#genesis;
    earlier.#keys = this.#keys;
    earlier.#changes = this.#changes.slice(0, Number(epoch));
    return earlier;
  }

  /** Goes over to a history that has parted from its own, if that block shows it to have replaced this one. Otherwise it throws. */
  weigh(rival: Verifier, shown: CertifiedHeader): void {
    if (this.contains(rival.epochId)) return;
    const parting = this.#changes.findIndex((_, at) => !rival.contains(this.#idAfter(this.#endOf(at))));
    if (parting >= 0) {
      const [own, theirs] = [this.#restartHashesFrom(parting), rival.#restartHashesFrom(parting)];
      prove(theirs.length > 0, "roster", "it is on a history that this client's has left");
      prove(
        this.#yieldsTo(rival, shown, own, theirs),
        "roster",
        `it says that a rescue has given up what this client has seen, and the nodes that the client knows do not vouch for that. Ask the operators whether their restart is ${theirs.at(-1)}`,
      );
      for (const left of this.restartsFrom(BigInt(parting))) this.#leftBranches.add(toHex(this.#idAfter(left).hash));
    }
    this.#believe([...rival.#changes]);
  }

  /**
   * Keys that have retired can certify a restart, and one that a later rescue has given up stays certified. So the rival must have run
   * since its restart, with an honest key of the newest roster that is known; and of two restarts, the one that ran last counts.
   */
  #yieldsTo(rival: Verifier, shown: CertifiedHeader, own: string[], theirs: string[]): boolean {
    const isTrusted = (restart: string) => this.#trustedRestarts.has(restart);
    if (own.some(isTrusted) !== theirs.some(isTrusted)) return theirs.some(isTrusted);
    const { epoch, time } = shown.header;
    if (epoch < rival.branch.number || (own.length > 0 && time <= this.#newestBlockTime)) return false;
    rival.checkHeader(shown);
    const { version, seats } = rival.roster(epoch);
    const signed = new Set(signerIndices(shown.certificate).map((index) => toHex((seats[index] as Seat).blockKey)));
    const known = this.roster(BigInt(this.#changes.length)).seats;
    // A certificate of the first version does not say which history it is for.
    return version > 1n && 3 * known.filter(({ blockKey }) => signed.has(toHex(blockKey))).length >= known.length;
  }

  /** Whether a rescue has given up a block that was verified once. */
  isGivenUp(block: CertifiedHeader): boolean {
    if (this.branch.number === 0n) return false;
    if (block.header.epoch > this.#changes.length) return block.header.time < this.#newestBlockTime;
    try {
      this.checkHeader(block);
      return false;
    } catch (error) {
      if (error instanceof Unproved) return true;
      throw error;
    }
  }

  async learnGenesis(genesis: Genesis): Promise<void> {
    prove(equal(networkId(genesis), this.network), "network", "it belongs to another network");
    this.#genesis = genesis;
  }

  async learnEpoch(change: EpochChange): Promise<void> {
    this.checkHeader(change.last);
    checkFollows(change);
    prove(
      change.next.version >= this.roster(change.last.header.epoch).version,
      "roster",
      "the version of the protocol falls",
    );
    // The header held, so every earlier change is known already.
    this.#changes[Number(change.last.header.epoch)] ??= change;
    if (isRestart(change.last.header)) this.#restarts = undefined;
    // A long chain takes seconds, and a page must be able to respond meanwhile.
    await new Promise((resume) => setTimeout(resume));
  }

  checkHeader(certified: CertifiedHeader): void {
    const { header, certificate } = certified;
    const roster = this.roster(header.epoch);
    const start = this.#change(Number(header.epoch) - 1)?.last.header;
    prove(!start || header.height > start.height, "roster", "it was signed by nodes whose term had not begun");
    const end = this.#change(Number(header.epoch))?.last.header;
    prove(!end || header.height <= end.height, "roster", "it was signed by nodes whose term had ended");
    const isGivenUp =
      end &&
      (end.height === header.height || header.nextRoster) &&
      !equal(blockHash(this.network, header), blockHash(this.network, end));
    const isAbandoned = start && roster.version === 1n && header.time < start.time;
    prove(!isGivenUp && !isAbandoned, "roster", "a rescue has put another block in its place");
    if (header === this.#lastChecked?.header && certificate === this.#lastChecked.certificate) return;
    const name = toHex(CertifiedHeader.encode(certified));
    if (this.#checked.has(name)) {
      this.#lastChecked = certified;
      return;
    }
    prove(this.#keys.signed(...this.#claimOf(certified)), "signature", "the nodes' signature does not match it");
    if (this.#checked.size >= MAX_REMEMBERED_HEADERS) this.#checked.clear();
    this.#checked.add(name);
    this.hasRunUntil(header.time);
  }

  /** Does the slow part of `checkHeader` on another thread, if it can. It believes nothing, and leaves all complaints to that. */
  async checkAhead({ header, certificate }: Anchor): Promise<void> {
    if (!certificate || this.#checked.has(toHex(CertifiedHeader.encode({ header, certificate })))) return;
    try {
      await this.#keys.checkAhead(...this.#claimOf({ header, certificate }));
    } catch {}
  }

  /** Which keys are said to have signed, what, and their signature. */
  #claimOf({ header, certificate }: CertifiedHeader): [Uint8Array[], Uint8Array, Uint8Array] {
    const roster = this.roster(header.epoch);
    const { seats } = roster;
    prove(certificate.signers.length <= Math.ceil(seats.length / 8), "signers", "it names a signer who has no seat");
    const keys = signerIndices(certificate).map((index) => {
      const seat = seats[index];
      prove(seat, "signers", "it names a signer who has no seat");
      return seat.blockKey;
    });
    prove(keys.length >= supermajority(seats.length), "signers", "too few of the nodes signed it");
    const epochId = roster.version === 1n ? this.network : this.#idAfter(this.#endOf(Number(header.epoch) - 1)).hash;
    return [keys, shareMessage(roster, epochId, blockHash(this.network, header)), certificate.signature];
  }

  /** Whether that block is yet to be settled, since a rescue under version 1 may have abandoned it. Nodes do that since version 3. */
  isInDoubt(header: Header): boolean {
    const { epoch, nextRoster } = header;
    if (this.#genesis?.roster.version !== 1n || nextRoster || epoch >= this.#changes.length) return false;
    return (
      this.roster(epoch).version === 1n &&
      (this.version as bigint) >= 3n &&
      this.restartsFrom(0n).some((restart) => restart.epoch < epoch) &&
      !this.#settled.has(header)
    );
  }

  /** It throws unless a node's answers on the headers around that block, and around later ones, end the doubt. */
  settle(block: Header, ask: (height: bigint) => Promise<ShownHeaders>): Promise<void> {
    return this.#settled.settle(block, ask);
  }

  sealedIn(proof: StateProof, { header, certificate }: Anchor): Header[] {
    prove(
      certificate && this.roster(header.epoch).version > 1n,
      "signers",
      "it vouches for one doubtful block with another",
    );
    this.checkHeader({ header, certificate });
    return headersSealedIn(proof, header);
  }

  checkReceipt(action: Action, receipt: Receipt): void {
    this.checkEntry({ action, receipt });
  }

  checkEntry(entry: AnyEntry): void {
    const { inclusion, block } = entry.receipt;
    prove(equal(inclusion.actionId, hash(transactionOf(entry))), "action", "the proof is for a different action");
    this.checkHeader(block);
    const { position, actionCount, actionsRoot } = block.header;
    const leaf = concat(inclusion.actionId, Outcome.encode(inclusion.outcome));
    const index = inclusion.position - (position - actionCount + 1n);
    const isIncluded = included(leaf, index, actionCount, inclusion.path, actionsRoot);
    prove(isIncluded, "path", "the nodes did not sign this outcome at this position");
  }

  checkAnswer<T>(query: Query<T>, proof: StateProof, { header, certificate }: Anchor, minPosition: bigint): Reading<T> {
    if (certificate) {
      this.checkHeader({ header, certificate });
    } else {
      const isGenesis = this.#genesis && equal(Header.encode(header), Header.encode(genesisHeader(this.#genesis)));
      prove(isGenesis, "signers", "no node signed it");
    }
    prove(header.position >= minPosition, "position", "the answer is older than one that was seen before");
    return openProof(query, proof, { header, certificate });
  }

  /** Everything in the file is checked, known or not, so that a file that passes here passes for a stranger too. */
  async checkReceiptFile(contents: Uint8Array): Promise<AnyEntry> {
    const { entry, opening, ...lineage } = decode(ReceiptFile, contents);
    await this.checkLineage(lineage, entry.receipt.block.header.epoch);
    this.checkEntry(entry);
    if (!opening) return entry;
    const isOwn =
      "action" in entry && entry.action.operation.kind === "sealedTransfer" && opens(opening, entry.action.operation);
    prove(isOwn, "action", "the reference is not the one that was sealed");
    return { ...entry, opening };
  }

  receiptFile(entry: AnyEntry): Uint8Array {
    this.checkEntry(entry);
    const opening = "action" in entry ? entry.opening : undefined;
    return ReceiptFile.encode({
      label: RECEIPT_FILE_LABEL,
      ...this.lineage(entry.receipt.block.header.epoch),
      entry,
      opening,
    });
  }

  /** The way to the roster of an epoch that is known. Every file that is checked offline begins with one. */
  lineage(epoch: bigint): Lineage {
    const changes = Array.from({ length: Number(epoch) }, (_, at) => this.#change(at) as EpochChange);
    return { genesis: this.#genesis as Genesis, changes };
  }

  async checkLineage({ genesis, changes }: Lineage, epoch: bigint): Promise<void> {
    await this.learnGenesis(genesis);
    const isChain = changes.every((change, at) => change.last.header.epoch === BigInt(at));
    prove(isChain && BigInt(changes.length) === epoch, "roster", "its lists of nodes do not lead to it");
    for (const change of changes) await this.learnEpoch(change);
  }

  #believe(changes: (EpochChange | Uint8Array)[]): void {
    this.#changes = changes;
    this.#restarts = undefined;
    this.#lastChecked = undefined;
    this.#checked.clear();
  }

  #idAfter(end: Header | undefined): EpochId {
    if (!end) return { number: 0n, hash: this.network };
    const number = end.epoch + 1n;
    if (this.roster(0n).version > 1n || this.roster(end.epoch).version > 1n) {
      return { number, hash: blockHash(this.network, end) };
    }
    const ends = Array.from({ length: Number(number) }, (_, at) => blockHash(this.network, this.#endOf(at) as Header));
    return { number, hash: ends.reduce((id, last) => idAfterVersion1(id, last), this.network) };
  }

  #restartHashesFrom(epoch: number): string[] {
    return this.restartsFrom(BigInt(epoch)).map((restart) => toHex(blockHash(this.network, restart)));
  }

  /** It leaves the roster encoded. */
  #endOf(index: number): Header | undefined {
    const held = this.#changes[index];
    return held instanceof Uint8Array ? Header.read(new Reader(held)) : held?.last.header;
  }

  #change(index: number): EpochChange | undefined {
    const held = this.#changes[index];
    if (!(held instanceof Uint8Array)) return held;
    this.#changes[index] = decodeChange(held);
    return this.#changes[index];
  }
}

function decodeChange(encoded: Uint8Array): EpochChange {
  const change = decode(EpochChange, encoded);
  checkFollows(change);
  return change;
}

function checkFollows({ last: { header }, next }: EpochChange): void {
  const follows = header.nextRoster && equal(header.nextRoster, rosterHash(next)) && next.epoch === header.epoch + 1n;
  prove(follows, "roster", "a new list of nodes is not the one that the old nodes signed");
}
