// Every fault is a function that inflicts it, and returns the function that heals it.
import { setTimeout as sleep } from 'node:timers/promises';
import { changes } from '../protocol/actions.js';

const HOUR_MILLIS = 3_600_000;

const isSeated = (id, { seats }) => seats.some((seat) => seat.id === id);
const holdsSeat = (candidate, { seats }) => seats.some(({ nodeKey }) => candidate.includes(nodeKey, 'hex'));

/** The checker holds a node that starts on an old or empty disk to all that the clients had seen when it went down. */
export async function startAfresh(machine, { recorder }, spoil, ...flags) {
  await machine.kill();
  const { position } = recorder.client.highest;
  await spoil();
  return () => {
    recorder.log.add('afresh', { node: machine.id, position });
    machine.start(...flags);
  };
}

async function startOnBackup(machine, scene, ...flags) {
  if (!machine.hasBackup) await machine.backUp().then(() => sleep(3_000));
  return startAfresh(machine, scene, () => machine.restore(), ...flags);
}

export const seat = (id, candidate, { recorder }) =>
  recorder.council.decide((governance) => !holdsSeat(candidate, governance) && changes[isSeated(id, governance) ? 'replace' : 'admit'](candidate));

export const unseat = (id, { recorder }) =>
  recorder.council.decide((governance) => governance.seats.length > 4 && isSeated(id, governance) && changes.remove(id));

/** New keys and an empty disk, through the roster. */
async function reseat(machine, scene) {
  await machine.kill();
  await scene.federation.renew(machine.id);
  await machine.plugIn();
  await seat(machine.id, scene.federation.candidate(machine.id), scene);
  machine.start();
}

/** Replaces a seat by itself, again and again, so that the other faults fall on the ends of epochs. */
export async function churnRoster({ federation, random, recorder }, isOver) {
  for (; !isOver(); await sleep(random.below(4_000))) {
    const candidate = federation.candidate(random.pick(recorder.client.nodes));
    // The rules never take a key again that has lied, even for the seat that it still holds.
    const isDisgraced = ({ convictions }) => convictions.some(({ nodeKey }) => candidate.includes(nodeKey, 'hex'));
    await recorder.council.decide((governance) => holdsSeat(candidate, governance) && !isDisgraced(governance) && changes.replace(candidate));
  }
}

/** A liar that may have left proof comes back with new keys. */
const lie = (order, { leavesProof }) => async (machine, scene) => {
  const { log } = scene.recorder;
  await machine.kill();
  log.add('honesty', { node: machine.id, lies: true });
  await machine.becomeLiar();
  await scene.recorder.untilWell(machine.id);
  machine.order([order, ...scene.victims].join(' '));
  return async () => {
    await machine.reform();
    await (leavesProof ? reseat(machine, scene) : machine.start());
    log.add('honesty', { node: machine.id, lies: false });
  };
};

/** Faults of one node. Fewer than a third of the nodes have one at a time. */
export const ofOne = {
  async kill(machine) {
    await machine.kill();
    return () => machine.start();
  },

  async 'kill again and again'(machine, { random }) {
    for (let left = 3; left > 0; left--) {
      await machine.kill();
      machine.start();
      await sleep(random.between(500, 4_000));
    }
    await machine.kill();
    return () => machine.start();
  },

  pause(machine) {
    machine.pause();
    return () => machine.resume();
  },

  'cut off': ({ id }, { switchboard }) => switchboard.cut((from, to) => from === id || to === id),

  deafen: ({ id }, { switchboard }) => switchboard.cut((from, to) => to === id),

  'cut off from half': ({ id }, { switchboard }) => switchboard.cut((from, to) => (from === id || to === id) && (from + to) % 2 === 0),

  'empty disk': (machine, scene) => startAfresh(machine, scene, () => machine.wipe()),

  'old disk': (machine, scene) => startOnBackup(machine, scene, '--restored'),

  'old disk, unannounced': (machine, scene) => startOnBackup(machine, scene),

  async 'power loss'(machine) {
    await machine.losePower();
    return () => machine.start();
  },

  async 'wrong clock'(machine, { random }) {
    await machine.restartWith([`clock-offset-millis = ${machine.usualClockOffset + random.pick([-HOUR_MILLIS, HOUR_MILLIS])}`]);
    return () => machine.restartWith([]);
  },

  fork: lie('fork 2', { leavesProof: true }),
  'fork bomb': lie('fork_bomb 0', { leavesProof: true }),
  forge: lie('forge 0', { leavesProof: true }),
  withhold: lie('withhold 0', { leavesProof: false }),

  async replace(machine, scene) {
    await machine.kill();
    return () => reseat(machine, scene);
  },

  async 'remove and admit'(machine, scene) {
    await unseat(machine.id, scene);
    return () => reseat(machine, scene);
  },
};

/** The checker is told who can still reach whom, from when the fault has taken hold until just before it is healed. */
function apart({ recorder }, sides, heal) {
  const { at } = recorder.log.add('apart', { sides });
  return () => {
    recorder.log.add('together', { since: at });
    heal();
  };
}

function halves({ machines, random }) {
  const shuffled = random.shuffled(machines);
  return [shuffled.slice(0, machines.length >> 1), shuffled.slice(machines.length >> 1)];
}

const idsOf = (machines) => machines.map(({ id }) => id);

async function stop(machines, how) {
  const running = machines.filter(({ isRunning }) => isRunning);
  await Promise.all(running.map(how));
  return running;
}

async function stopAll({ machines, random }, how) {
  const stopped = await stop(machines, how);
  return () => Promise.all(stopped.map((machine) => sleep(random.below(3_000)).then(() => machine.start())));
}

/** Faults that strike a third of the nodes or more. */
export const ofAll = {
  split(scene) {
    const sides = halves(scene).map(idsOf);
    return apart(scene, sides, scene.switchboard.cut((from, to) => sides[0].includes(from) !== sides[0].includes(to)));
  },

  'kill all': (scene) => stopAll(scene, (machine) => machine.kill()),

  'power loss everywhere': (scene) => stopAll(scene, (machine) => machine.losePower()),

  async 'power loss here and there'({ machines, random }) {
    const running = machines.filter(({ isRunning }) => isRunning);
    const plans = running.map(() => [random.below(6_000), random.below(6_000)]);
    await Promise.all(running.map(async (machine, index) => {
      for (const millis of plans[index]) await sleep(millis).then(() => machine.losePower()).then(() => machine.start());
    }));
    return () => {};
  },

  async 'flapping links'({ machines, random, switchboard }) {
    for (let left = 10; left > 0; left--) {
      const isDown = machines.map(() => machines.map(() => random.chance(0.4)));
      const heal = switchboard.cut((from, to) => isDown[from][to]);
      await sleep(random.between(100, 2_000));
      heal();
    }
    return () => {};
  },

  async 'kill half'(scene) {
    const [spared, struck] = halves(scene);
    const killed = await stop(struck, (machine) => machine.kill());
    return apart(scene, [idsOf(spared)], () => killed.forEach((machine) => machine.start()));
  },
};

/** More than the promises allow for, drawn only when asked for by name. They show the checker at work on a real breach. */
export const beyondTheLimit = {
  async 'old disks everywhere'({ machines }) {
    await Promise.all(machines.map((machine) => machine.backUp()));
    await sleep(3_000);
    await stop(machines, (machine) => machine.kill().then(() => machine.rollBack()));
    return () => machines.forEach((machine) => machine.start());
  },

  'a split that is none': (scene) => apart(scene, halves(scene).map(idsOf), () => {}),
};
