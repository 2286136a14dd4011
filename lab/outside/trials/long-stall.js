// All nodes are paused for --seconds, 45 at least, while recoveries wait out their delays and a poll is open. Both would have ended meanwhile.
import { setTimeout as sleep } from 'node:timers/promises';
import { keyPair, motions, operations } from '../protocol/actions.js';
import { now } from '../record/log.js';
import { allServe } from '../trials.js';

const [SHORT_SECONDS, LONG_SECONDS, LEAST_STALL_SECONDS] = [40, 3_600, 45];
const [ROLL, POLL] = [0, 1];
const [DONE, POLL_CLOSED] = [0, 87];

export async function trouble(scene) {
  const { machines, recorder } = scene;
  const { crowd, courier } = recorder;
  const enrol = (count) => Promise.all(Array.from({ length: count }, () => crowd.enrol()));
  const recovered = async (delaySeconds) => {
    const [owner, ...friends] = await enrol(3);
    await courier.perform(owner, operations.vote(owner.account, motions.appoint(friends, 2, delaySeconds)));
    const fresh = keyPair();
    await Promise.all(friends.map((friend) => courier.perform(friend, operations.recover(owner.account, fresh))));
    return { owner, fresh };
  };
  const voters = (await enrol(2)).sort((a, b) => a.account - b.account);
  const space = (await courier.perform(voters[0], operations.createSpace('Stalled', true))).created - 1;
  await courier.perform(voters[0], operations.drawRoll(space, null, voters.map(({ account }) => account), true));
  const wards = await Promise.all([SHORT_SECONDS, SHORT_SECONDS, LONG_SECONDS].map(recovered));
  await courier.perform(voters[0], operations.openPoll(space, ROLL, 'Go on?', ['Yes', 'No'], 1, 1, Math.round(now()) + 1_000 * SHORT_SECONDS));
  const look = () => Promise.all([courier.read('polls', space), ...wards.map(({ owner }) => courier.read('accounts', owner.account))]);
  const gets = (verdict, what, signer, operation) =>
    recorder.expect(what, courier.perform(signer, operation).then((outcome) => outcome?.verdict === verdict || Promise.reject(new Error(`its verdict is ${outcome?.verdict}`))));
  await look();

  recorder.log.announce('fault', { fault: 'a long stall' });
  machines.forEach((each) => each.pause());
  await sleep(1_000 * (scene.isControl ? 5 : Math.max(LEAST_STALL_SECONDS, scene.seconds)));
  machines.forEach((each) => each.resume());
  for (let turn = 0; turn < 10; turn++) await Promise.all([look(), sleep(100)]);

  const [objecting, lost] = wards;
  await Promise.all([
    gets(DONE, 'an owner can still object', objecting.owner, operations.vote(objecting.owner.account, motions.halt())),
    gets(DONE, 'a voter can still vote', voters[0], operations.castBallot(space, POLL, ROLL, [0])),
  ]);
  await allServe(scene);
  await sleep(1_000 * SHORT_SECONDS);
  lost.owner.keys = lost.fresh;
  await gets(DONE, 'the recovery ends after all', lost.owner, operations.createSpace('Recovered', true));
  await gets(POLL_CLOSED, 'and so does the poll', voters[1], operations.castBallot(space, POLL, ROLL, [1]));
  await look();
}
