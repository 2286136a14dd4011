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
    const [treasury, stranger, ...voters] = enrolled;
    const [chair, clerk, ...challengers] = voters;
    const space = (await this.#courier.perform(chair, operations.createSpace('Meeting', true))).created - 1;
    const race = async (...deeds) => {
      await Promise.all(deeds.map(([signer, deed]) => this.#courier.perform(signer, deed)));
      await Promise.all([this.#courier.read('polls', space), this.#courier.read('ballots', space), this.#courier.read('accounts', treasury.account)]);
    };
    const drawing = (roll, members, isLast) => [chair, operations.drawRoll(space, roll, members.map(({ account }) => account).sort((a, b) => a - b), isLast)];
    const opening = (quorum) => [chair, operations.openPoll(space, ROLL, 'Which roof?', ['Tiles', 'Slate', 'Tin'], 2, quorum, Math.round(now()) + POLL_MILLIS)];
    const voting = (voter, poll, choices) => [voter, operations.castBallot(space, poll, ROLL, choices)];
    const byOfficers = (deed) => [chair, clerk].map((officer) => [officer, deed]);
    const calling = (caller) => [caller, operations.callElection(space, ROLL, treasury.account, challengers)];
    const seating = [stranger, operations.seatBoard(space, ELECTION, treasury.account, challengers)];

    await race([treasury, operations.vote(treasury.account, motions.appoint([chair, clerk], 2, 0))], drawing(null, [chair, clerk], false));
    await race(drawing(ROLL, [treasury, ...voters], true));
    await race(drawing(ROLL, [stranger], true), opening(5), opening(QUORUM), calling(chair), ...byOfficers(operations.vote(treasury.account, motions.grantAllowance(treasury.keys.key, 'Bonus', chair.account, 9))));
    await race(
      ...[...voters, ...voters, stranger].map((voter) => voting(voter, POLL, this.#random.pick([[], [0], [1], [0, 2]]))), voting(chair, POLL, [3]), voting(chair, 9, []),
      [chair, operations.clearPoll(space, POLL)], ...byOfficers(operations.adoptBylaws(treasury.account, space, ROLL, QUORUM, ELECTION_SECONDS)),
    );
    await race(calling(challengers[0]), calling(this.#crowd.steward));
    await race(...voters.map((voter) => voting(voter, ELECTION, this.#random.pick([[0], [0], [0], [0], [1], []]))), seating, ...(this.#random.chance(0.5) ? byOfficers(operations.adoptBylaws(treasury.account)) : []));
    const keys = keyPair();
    await Promise.all([race([clerk, operations.rotateKey(keys, clerk.account)]), sleep(1_000 * ELECTION_SECONDS)]);
    clerk.keys = keys;
    await race(seating, seating, voting(clerk, ELECTION, [1]), voting(clerk, POLL, [2]), [chair, operations.clearPoll(space, ROLL)]);
  }
}
