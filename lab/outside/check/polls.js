// Rolls, polls and elections, written a second time. It keeps no tally: each is counted anew from the ballots.
import { isDeepStrictEqual as same } from 'node:util';
import { Access } from './access.js';

export const POLL_VERDICTS = {
  83: 'no such roll', 84: 'no such poll', 85: 'not on roll', 86: 'already voted', 87: 'poll closed', 88: 'unfit poll', 89: 'no bylaws', 90: 'not elected', 91: 'still kept',
  95: 'bylaws stand', 96: 'already open',
};
const DAY_MILLIS = 86_400_000;
const [SEATING_MILLIS, LONGEST_MILLIS, KEPT_MILLIS] = [14, 366, 400].map((days) => days * DAY_MILLIS);
const VACANT_KEY = '01'.padEnd(64, '0');
const ELECTION = { text: 'Shall these be the officers?', options: ['For', 'Against'], mostChoices: 1 };
const AMENDMENT = { ...ELECTION, text: 'Shall the bylaws be changed?' };

const votesOf = ({ question, ballots }) => question.options.map((_, place) => [...ballots.values()].filter(({ choices }) => choices.includes(place)).length);

export class Polls {
  #model;
  #approval;
  /** For each space, its rolls and polls by number. */
  #items = [];
  #everOpened = [];
  #bylaws = new Map();
  /** In the order of their calls. */
  #elections = [];
  /** By treasury, the poll of the last amendment since its bylaws or its board came. */
  #amendments = new Map();

  constructor(model, approval) {
    [this.#model, this.#approval] = [model, approval];
  }

  putOff(millis) {
    for (const poll of this.#everOpened) poll.closes += millis;
  }

  shown(list, space, stalled) {
    const polls = this.#of(space).flatMap((poll, number) => (poll?.ballots ? [{ ...poll, number }] : []));
    if (list === 'polls') return polls.map((poll) => [poll.number, poll.question, poll.voters.size, poll.quorum, poll.closes - stalled, poll.announced, poll.ballots.size, votesOf(poll)]);
    return polls.flatMap(({ number, ballots }) => [...ballots].sort(([a], [b]) => a - b).map(([voter, { choices }]) => [number, voter, choices]));
  }

  /** The model follows the keys of neither an operator nor an invitation, and those are no voters. */
  drawRoll({ signer, space, roll: number, accounts, isLast, created, block }) {
    const roll = number === null ? { maker: signer, voters: new Set(), isFixed: false } : this.#of(space)[number];
    const isAPerson = (account) => this.#model.accessOf(account, block.time)?.board.areOfficers === false && !this.#model.account(account).isClosed;
    return {
      objections: { ...this.#asMember(signer, space), 'no such roll': roll?.maker !== signer || roll.isFixed !== false, 'its number is out of turn': created !== (number ?? this.#of(space).length) },
      effect: () => {
        if (number === null) this.#of(space).push(roll);
        accounts.filter(isAPerson).forEach((account) => roll?.voters.add(account));
        if (roll) roll.isFixed = isLast;
      },
    };
  }

  openPoll(asked) {
    const { signer, space, quorum, closes, block } = asked;
    const roll = this.#of(space)[asked.roll];
    const isOpen = this.#of(space).some((poll) => poll?.barsRepeats && poll.maker === signer && same(poll.question, asked.question) && block.time < poll.closes);
    return {
      objections: { ...this.#asMember(signer, space), 'no such roll': !roll?.isFixed, 'already open': isOpen, 'unfit poll': quorum > roll?.voters.size || closes <= block.time || closes > block.time + LONGEST_MILLIS },
      effect: () => Object.assign(this.#add(asked), { barsRepeats: block.version >= 4 }),
    };
  }

  castBallot({ id, signer, signedBy, space, poll: number, roll, choices, replaces, block }) {
    const poll = this.#of(space)[number];
    if (!poll?.ballots || poll.roll !== roll) return refused('no such poll');
    return {
      objections: {
        'not on roll': !this.#mayVote(signer, poll, block),
        'poll closed': block.time >= poll.closes,
        'unfit poll': choices.length > poll.question.mostChoices || choices.some((place) => place >= poll.question.options.length),
        'already voted': poll.ballots.has(signer) && !(replaces && poll.ballots.get(signer).mark === replaces),
      },
      effect: () => poll.ballots.set(signer, { choices, mark: (block.version < 4 ? signedBy : id).slice(0, 16) }),
    };
  }

  hasBylaws(treasury) {
    return Boolean(this.#bylaws.get(treasury));
  }

  adoptBylaws({ signer, signedBy, account, bylaws, created, block }) {
    const [roll, access] = [bylaws && this.#of(bylaws.space)[bylaws.roll], this.#model.accessOf(account, block.time)];
    if (!access?.board.areOfficers || !access.board.trustees.some((officer) => officer.account === signer)) return refused('no vote');
    const isStranger = bylaws && this.#asMember(signer, bylaws.space)['not in space'] && !this.#mayVote(signer, roll, block);
    const objections = { 'payer locked': access.isLocked, 'not in space': isStranger, 'no such roll': bylaws && !roll?.isFixed, 'unfit poll': bylaws?.quorum > roll?.voters.size };
    const isFit = () => !Object.values(objections).some(Boolean);
    const endApprovals = () => {
      const own = (this.#model.account(account).access = this.#model.accessOf(account, block.time));
      own.votes = own.votes.filter(({ motion }) => motion.kind !== 'bylaws');
    };
    const adopt = () => {
      endApprovals();
      this.#bylaws.set(account, bylaws);
      this.#amendments.delete(account);
    };
    const approving = (effect) => this.#approval({ signer, signedBy, account, motion: { kind: 'bylaws', bylaws }, block }, { objections, effect });
    const present = this.#bylaws.get(account) ?? null;
    if (same(present, bylaws)) return { objections, effect: () => {} };
    if (!present || block.version < 4) return approving(adopt);

    const asked = this.#amendments.get(account);
    const [inFavour, against] = asked ? votesOf(asked) : [];
    const due = asked && Math.max(asked.closes, ...asked.awaited.map(({ closes }) => closes + SEATING_MILLIS));
    if (asked && same(asked.wanted, bylaws) && block.time < due + SEATING_MILLIS && (block.time < asked.closes || against <= inFavour)) {
      return block.time < due ? { objections: { ...objections, approved: isFit(), 'it is not due': true }, effect: () => {} } : { objections, effect: adopt };
    }
    const proposing = approving(() => {
      endApprovals();
      const poll = this.#add({ signer, space: present.space, roll: present.roll, question: AMENDMENT, quorum: 0, closes: block.time + 1_000 * present.seconds });
      const elections = this.#electionsOf(account);
      this.#amendments.set(account, Object.assign(poll, { wanted: bylaws, awaited: elections.every(({ isVoid }) => isVoid) ? [] : elections }));
    });
    // Even the last approval changes no bylaws.
    const opens = !proposing.objections.approved;
    return { ...proposing, objections: { ...proposing.objections, approved: isFit() && created === (opens ? 2 ** 32 * (present.space + 1) + this.#of(present.space).length : -1), 'no voter was asked': true } };
  }

  callElection(asked) {
    const { signer, space, roll, slate, block } = asked;
    const bylaws = this.#bylaws.get(slate.treasury);
    if (bylaws?.space !== space || bylaws.roll !== roll || !this.#model.accessOf(slate.treasury, block.time).board.areOfficers) return refused('no bylaws');
    return {
      objections: {
        'not on roll': !this.#mayVote(signer, this.#of(space)[roll], block),
        'unfit change': slate.board.trustees.some(({ account, key }) => this.#model.accessOf(account, block.time)?.keys[0] !== key),
      },
      effect: () => {
        const closes = Math.max(block.time + 1_000 * bylaws.seconds, ...this.#electionsOf(slate.treasury).map((earlier) => earlier.closes));
        const [election, amendment] = [this.#add({ ...asked, question: ELECTION, quorum: bylaws.quorum, closes }), this.#amendments.get(slate.treasury)];
        this.#elections.push(Object.assign(election, block.version < 4 && { restores: bylaws }));
        if (block.time < amendment?.closes) amendment.awaited.push(election);
      },
    };
  }

  seatBoard({ space, poll: number, slate, block: { time } }) {
    const poll = this.#of(space)[number];
    if (!same(poll?.slate, slate)) return refused('no such poll');
    const isWon = poll.ballots.size >= poll.quorum && votesOf(poll)[0] > poll.ballots.size / 2;
    return {
      objections: { 'not elected': !isWon || time < poll.closes || time >= poll.closes + SEATING_MILLIS || poll.isVoid },
      effect: () => {
        const { mandates } = this.#model.accessOf(slate.treasury, time);
        const held = mandates.filter(({ kind }) => kind === 'monthly').map((rent) => ({ ...rent, isHeld: true }));
        this.#model.account(slate.treasury).access = Object.assign(new Access(), { keys: [VACANT_KEY], board: slate.board, mandates: held });
        this.#amendments.delete(slate.treasury);
        if (poll.restores) this.#bylaws.set(slate.treasury, poll.restores);
        const elections = this.#electionsOf(slate.treasury);
        for (const election of elections.slice(0, elections.indexOf(poll) + 1)) election.isVoid = true;
      },
    };
  }

  #electionsOf(treasury) {
    return this.#elections.filter(({ slate }) => slate.treasury === treasury);
  }

  /** None of the recorder's is so large that it takes two. */
  clearPoll({ signer, space, number, block }) {
    const item = this.#of(space)[number];
    if (!item) return refused('no such poll');
    const isUsed = [...this.#of(space), ...this.#bylaws.values()].some((user) => user?.space === space && user.roll === number);
    return {
      objections: { 'still kept': item.maker !== signer || isUsed || block.time < item.closes + (item.ballots?.size ? KEPT_MILLIS : 0) },
      effect: () => (this.#of(space)[number] = null),
    };
  }

  #add({ signer, space, roll, question, quorum, closes, slate }) {
    const poll = { maker: signer, space, roll, question, quorum, closes, announced: closes, slate, voters: new Set(this.#of(space)[roll]?.voters), ballots: new Map() };
    this.#of(space).push(poll);
    this.#everOpened.push(poll);
    return poll;
  }

  #mayVote(account, roll, { time }) {
    return roll?.voters.has(account) && !this.#model.accessOf(account, time).board.areOfficers;
  }

  #asMember(account, space) {
    return { 'not in space': !(this.#model.spaces[space].roles.get(account) > 0) };
  }

  #of(space) {
    return (this.#items[space] ??= []);
  }
}

const refused = (reason) => ({ objections: { [reason]: true }, effect: () => {} });
