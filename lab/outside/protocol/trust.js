// From the genesis to a header that holds: docs/PROTOCOL.md, section 4.
import { Reader, demand, fromHex, join, octet, sha256, text, varint } from './encoding.js';
import { aggregateHolds } from './pairing.js';
import * as shapes from './shapes.js';

/** A header that is known to hold needs no second certificate. This share of them is checked all the same. */
const RECHECKED_SHARE = 0.02;

export const supermajority = (seats) => Math.floor((2 * seats) / 3) + 1;

/** Its one position holds a ruling that names nobody, and it ends the epoch. */
const isRestart = ({ height, actionCount, actionsRoot, nextRoster }) =>
  Boolean(nextRoster) && actionCount === 1 && actionsRoot === sha256(octet(0), fromHex(sha256(octet(2), varint(height), octet(0), octet(0))), octet(0), octet(0));

export class Trust {
  #firstChecks = new Map();
  #genesisHeader;

  constructor(genesisBytes) {
    const { roster, time, stateRoot } = Reader.whole(genesisBytes, shapes.genesis);
    const zeros = (length) => Buffer.alloc(length);
    this.network = sha256(text('commons/genesis/1'), genesisBytes);
    this.rosters = [roster];
    /** For each epoch, the header that ended the one before, with the epoch's id. */
    this.starts = [{ hash: this.network, id: this.network, height: 0 }];
    this.#genesisHeader = join(zeros(5), varint(time), zeros(32), fromHex(sha256()), zeros(32), fromHex(stateRoot), zeros(32), octet(0));
  }

  /** Gives the header with its hash, or throws. */
  async open({ header, certificate }) {
    const hash = sha256(text('commons/block/1'), fromHex(this.network), header.encoded);
    demand(certificate ? await this.#holds(hash, header, certificate) : header.encoded.equals(this.#genesisHeader), 'a header does not hold');
    return { ...header, hash };
  }

  async follow(change) {
    const header = await this.open(change);
    const kept = this.rosters[header.epoch].seats.filter(({ id }) => !change.vacated.includes(id));
    const next = { epoch: header.epoch + 1, version: change.version, seats: [...kept, ...change.seated].sort((a, b) => a.id - b.id) };
    const encoded = join(varint(next.epoch), varint(next.version), varint(next.seats.length), ...next.seats.map((seat) => seat.encoded));
    demand(header.nextRoster === sha256(text('commons/roster/1'), encoded), 'a roster does not follow');
    demand(next.version >= this.rosters[header.epoch].version, 'the version falls');
    this.rosters[next.epoch] ??= next;
    const id = this.rosters[header.epoch].version === 1 ? sha256(text('commons/epoch/2'), fromHex(this.starts[header.epoch].id), fromHex(header.hash)) : header.hash;
    const begins = isRestart(header) && this.rosters[header.epoch].version >= 4;
    this.starts[next.epoch] ??= { ...header, id, history: begins ? header.hash.slice(0, 16) : this.starts[header.epoch].history };
    demand(this.starts[next.epoch].hash === header.hash, 'an epoch has two ends');
    return header;
  }

  /** What an action must name now. Undefined until the first rescue under version 4. */
  get history() {
    return this.starts.at(-1).history;
  }

  /** Whether a rescue had ended that history by the block at that height. */
  hasEnded(history, height) {
    const begun = this.starts.filter((start) => start.height <= height).map((start) => start.history);
    return begun.includes(history) && begun.at(-1) !== history;
  }

  async #holds(hash, header, { signers, signature }) {
    const seats = this.rosters[header.epoch]?.seats;
    demand(seats, 'a header came before its roster');
    const [start, end] = this.starts.slice(header.epoch, header.epoch + 2);
    if (header.height <= start.height || (header.height >= end?.height && hash !== end.hash)) return false;
    const indices = shapes.setBits(signers);
    if (signers.at(-1) === 0 || indices.at(-1) >= seats.length || indices.length < supermajority(seats.length)) return false;
    const message = this.rosters[header.epoch].version === 1 ? hash : sha256(text('commons/share/2'), fromHex(start.id), fromHex(hash));
    const check = () => aggregateHolds(indices.map((index) => seats[index].blockKey), message, signature);
    const first = this.#firstChecks.get(hash);
    if (first && (await first)) return Math.random() >= RECHECKED_SHARE || check();
    this.#firstChecks.set(hash, check());
    return this.#firstChecks.get(hash);
  }
}
