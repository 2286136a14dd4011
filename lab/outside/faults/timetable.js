// Faults for separate machines, which cannot wait for one another. All is drawn from the seed beforehand, and timed by the clock.
import { Random } from '../random.js';
import { deck } from './schedule.js';

const HOUR_MILLIS = 3_600_000;
const FIRST_BOUT_SECOND = 30;
const BOUT_SECONDS = 70;
const BLOW_SECONDS = 12;
/** Seconds into a bout. The blow at everyone falls either while the few are still down, or just as they are coming back. */
const EARLY_BLOW = { prepare: 0, strike: 10, blow: 22, heal: 42 };
const LATE_BLOW = { prepare: 0, strike: 10, heal: 26, blow: 30 };

const lie = (order, { leavesProof }) => ({
  prepare: [['kill'], ['becomeLiar'], ['start']],
  order,
  heal: [['kill'], ['reform'], ...(leavesProof ? [['takeNewKeys']] : []), ['start']],
  isReseated: leavesProof,
});

const withClock = (offsetMillis) => [['kill'], ['setClock', offsetMillis], ['start']];

const onBackup = (...flags) => ({ prepare: [['backUp']], strike: [['kill'], ['restore']], heal: [['start', ...flags]], isDown: true, isAfresh: true });

/** The faults of one node, as deeds of its `Host`. */
const OF_ONE = {
  kill: { strike: [['kill']], heal: [['start']], isDown: true },
  'power loss': { heal: [['forget'], ['start']], isDown: true, losesPower: true },
  pause: { strike: [['pause']], heal: [['resume']] },
  'cut off': { isCutOff: true },
  'empty disk': { strike: [['kill'], ['wipe']], heal: [['start']], isDown: true, isAfresh: true },
  'old disk': onBackup('--restored'),
  'old disk, unannounced': onBackup(),
  'fast clock': { strike: withClock(HOUR_MILLIS), heal: withClock(0) },
  'slow clock': { strike: withClock(-HOUR_MILLIS), heal: withClock(0) },
  fork: lie('fork 2', { leavesProof: true }),
  'fork bomb': lie('fork_bomb 0', { leavesProof: true }),
  forge: lie('forge 0', { leavesProof: true }),
  withhold: lie('withhold 0', { leavesProof: false }),
  replace: { strike: [['kill']], heal: [['takeNewKeys'], ['start']], isDown: true, isReseated: true },
  'remove and admit': { heal: [['kill'], ['takeNewKeys'], ['start']], isRemoved: true, isReseated: true },
};

const OF_ALL = ['split', 'power loss everywhere', 'kill half', 'power loss everywhere', 'split', 'kill all'];

/** In each bout, as many nodes are struck as may be, and then all of them. Its `seconds` count from the start of the timetable. */
export function timetable(seed, nodes, seconds) {
  const random = new Random(seed, 'timetable');
  const [few, many] = [deck(Object.keys(OF_ONE), random), deck(OF_ALL, random)];
  const everyone = [...Array(nodes).keys()];
  return Array.from({ length: Math.floor((seconds - FIRST_BOUT_SECOND) / BOUT_SECONDS) }, (_, number) => {
    const moments = random.chance(0.5) ? EARLY_BLOW : LATE_BLOW;
    const begin = FIRST_BOUT_SECOND + number * BOUT_SECONDS;
    const shuffled = random.shuffled(everyone);
    return {
      seconds: Object.fromEntries(Object.entries({ ...moments, relent: moments.blow + BLOW_SECONDS }).map(([moment, second]) => [moment, begin + second])),
      strikes: random.shuffled(everyone).slice(0, Math.floor((nodes - 1) / 3)).map((node) => {
        const fault = few.next().value;
        return { node, fault, ...OF_ONE[fault] };
      }),
      blow: many.next().value,
      halves: [shuffled.slice(0, nodes >> 1), shuffled.slice(nodes >> 1)],
    };
  });
}

/**
 * All that is to be done, in order. A step has `deeds` by node, for the machines themselves; or, for whoever has a hand on the cables,
 * the nodes that `losePower` or the `sides` that the network is in from then on.
 */
export function stepsOf(bouts) {
  return bouts.flatMap((bout) => [...stepsOfTheFew(bout), ...stepsOfTheBlow(bout)]).sort((a, b) => a.second - b.second);
}

function stepsOfTheFew({ seconds, strikes, halves }) {
  const gang = nodesOf(strikes, ({ order }) => order);
  const deedsOf = (pick) => Object.fromEntries(strikes.filter(pick).map((strike) => [strike.node, pick(strike)]));
  const [cutOff, losePower] = [nodesOf(strikes, ({ isCutOff }) => isCutOff), nodesOf(strikes, ({ losesPower }) => losesPower)];
  return [
    { second: seconds.prepare, deeds: deedsOf(({ prepare }) => prepare) },
    { second: seconds.strike, deeds: deedsOf(({ strike, order }) => (order ? [['order', [order, ...gang].join(' ')]] : strike)) },
    cutOff.length > 0 && { second: seconds.strike, sides: without(cutOff, [halves.flat()]) },
    losePower.length > 0 && { second: seconds.strike, losePower },
    cutOff.length > 0 && { second: seconds.heal, sides: [halves.flat()] },
    { second: seconds.heal, deeds: deedsOf(({ heal }) => heal) },
  ].filter(Boolean);
}

function stepsOfTheBlow({ seconds, strikes, blow, halves }) {
  const inForce = seconds.blow < seconds.heal ? strikes : [];
  const [cutOff, down] = [nodesOf(inForce, ({ isCutOff }) => isCutOff), nodesOf(inForce, ({ isDown }) => isDown)];
  const forRunning = (nodes, ...deeds) => Object.fromEntries(nodes.filter((node) => !down.includes(node)).map((node) => [node, deeds]));
  const kill = (nodes) => [{ deeds: forRunning(nodes, ['kill']) }, { deeds: forRunning(nodes, ['start']) }];
  const [begin, end] = {
    split: [{ sides: without(cutOff, halves) }, { sides: without(cutOff, [halves.flat()]) }],
    'power loss everywhere': [{ losePower: halves.flat() }, { deeds: forRunning(halves.flat(), ['forget'], ['start']) }],
    'kill half': kill(halves[1]),
    'kill all': kill(halves.flat()),
  }[blow];
  return [{ second: seconds.blow, ...begin }, { second: seconds.relent, ...end }];
}

const nodesOf = (strikes, test) => strikes.filter(test).map(({ node }) => node);

/** The sides, with those that are cut off on one of their own. */
const without = (cutOff, sides) => [cutOff, ...sides.map((side) => side.filter((node) => !cutOff.includes(node)))].filter(({ length }) => length > 0);
