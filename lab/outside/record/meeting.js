// Four members hold a poll and replace a treasury's officers, while a steward, a stranger and the old officers try all that they may not.
import { setTimeout as sleep } from 'node:timers/promises';
import { keyPair, motions, operations } from '../protocol/actions.js';
import { now } from './log.js';

const [ROLL, POLL, ELECTION] = [0, 1, 2];
const [POLL_MILLIS, ELECTION_SECONDS] = [30 * 86_400_000, 2];
const QUORUM = 3;

export class Meeting {
  #courier;
  #crowd;
  #random;

  constructor(courier, crowd, random) {
    [this.#courier, this.#crowd, this.#random] = [courier, crowd, random];
  }

  async meet() {
    const enrolled = await Promise.all(Array.from({ length: 6 }, () => this.#crowd.enrol()));
    if (enrolled.includes(null)) return;
    const isOfVersion4 = this.#courier.client.trust.rosters.at(-1).version >= 4;
    const [treasury, stranger, ...voters] = enrolled;
    const [chair, clerk, ...challengers] = voters;
    const space = (await this.#courier.perform(chair, operations.createSpace('Meeting', true))).created - 1;
    const race = async (...deeds) => {
      const receipts = await Promise.all(deeds.map(([signer, deed]) => this.#courier.perform(signer, deed)));
      await Promise.all([this.#courier.read('polls', space), this.#courier.read('ballots', space), this.#courier.read('accounts', treasury.account)]);
      return receipts;
    };
    const drawing = (roll, members, isLast) => [chair, operations.drawRoll(space, roll, members.map(({ account }) => account).sort((a, b) => a - b), isLast)];
    const opening = (quorum) => [chair, operations.openPoll(space, ROLL, 'Which roof?', ['Tiles', 'Slate', 'Tin'], 2, quorum, Math.round(now()) + POLL_MILLIS)];
    const voting = (voter, poll, choices) => [voter, operations.castBallot(space, poll, ROLL, choices)];
    const byOfficers = (deed) => [chair, clerk].map((officer) => [officer, deed]);
    const calling = (caller) => [caller, operations.callElection(space, ROLL, treasury.account, challengers)];
    const seating = [stranger, operations.seatBoard(space, ELECTION, treasury.account, challengers)];

    await race([treasury, operations.vote(treasury.account, motions.appoint([chair, clerk], 2, 0))], drawing(null, [chair, clerk], false));
    await race(drawing(ROLL, [treasury, ...voters], true));
    await race(drawing(ROLL, [stranger], true), opening(5), opening(QUORUM), ...(isOfVersion4 ? [opening(QUORUM)] : []), calling(chair), ...byOfficers(operations.vote(treasury.account, motions.grantAllowance(treasury.keys.key, 'Bonus', chair.account, 9))));
    const first = await this.#courier.perform(...voting(challengers[1], POLL, [0]));
    await race(
      ...[...voters, ...voters, stranger].map((voter) => voting(voter, POLL, this.#random.pick([[], [0], [1], [0, 2]]))), voting(chair, POLL, [3]), voting(chair, 9, []),
      [chair, operations.clearPoll(space, POLL)], ...byOfficers(operations.adoptBylaws(treasury.account, space, ROLL, QUORUM, ELECTION_SECONDS)),
    );
    // Both name the same ballot, so only one of them can replace it.
    if (isOfVersion4) await race(...[[1], [2]].map((choices) => [challengers[1], operations.replaceBallot(space, POLL, ROLL, choices, first.id)]));
    await race(calling(challengers[0]), calling(this.#crowd.steward));
    await race(...voters.map((voter) => voting(voter, ELECTION, this.#random.pick([[0], [0], [0], [0], [1], []]))), seating, ...(this.#random.chance(0.5) ? byOfficers(operations.adoptBylaws(treasury.account)) : []));
    const keys = keyPair();
    await Promise.all([race([clerk, operations.rotateKey(keys, clerk.account)]), sleep(1_000 * ELECTION_SECONDS)]);
    clerk.keys = keys;
    await race(seating, seating, voting(clerk, ELECTION, [1]), voting(clerk, POLL, [2]), [chair, operations.clearPoll(space, ROLL)]);
    if (isOfVersion4) await this.#amend(space, voters, race);
  }

  /** Another treasury's officers want other bylaws, and try to be rid of the voters before those have been asked. */
  async #amend(space, voters, race) {
    const treasury = await this.#crowd.enrol();
    if (!treasury) return;
    const officers = voters.slice(0, 2);
    const adopting = (quorum) => officers.map((officer) => [officer, operations.adoptBylaws(treasury.account, space, ROLL, quorum, ELECTION_SECONDS)]);
    await race([treasury, operations.vote(treasury.account, motions.appoint(officers, 2, 0))]);
    await race(...adopting(QUORUM));
    const term = Math.max(...(await race(...adopting(2))).map(({ created }) => created)) - 1;
    if (term < 0) return;
    const poll = term % 2 ** 32;
    await race(
      ...voters.map((voter) => [voter, operations.castBallot(space, poll, ROLL, this.#random.pick([[0], [1], []]))]), adopting(2)[0],
      [officers[1], operations.vote(treasury.account, motions.appoint(officers, 2, 60))],
    );
    await sleep(1_000 * ELECTION_SECONDS);
    await race(...adopting(2));
  }
}
