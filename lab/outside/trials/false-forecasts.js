// A node makes a round's likely block before the decision, and must undo it without a trace if the round turns out otherwise. Here every second node
// is misled at half of its blocks, and is held to every promise of an honest one. Use it with `audit`, and with faults in which no node lies.
import { readFileSync, writeFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';

const GAP_MILLIS = 1_000;

const misled = (machines) => machines.filter(({ id }) => id % 2 === 0);

export function prepare({ machines, recorder }) {
  return Promise.all(misled(machines).map(async (machine) => {
    await machine.kill();
    writeFileSync(machine.path('false-forecasts'), '');
    await machine.becomeLiar();
    await recorder.untilWell(machine.id);
  }));
}

export async function beside({ machines, recorder: { log } }, isOver) {
  let most = misled(machines).map(() => 0);
  // Each start counts from 0.
  for (; !isOver(); await sleep(GAP_MILLIS)) most = misled(machines).map((machine, index) => Math.max(most[index], readFileSync(machine.path('false-forecasts.count'), 'utf8')));
  log.announce('misled', { most });
}

export const checks = { 'the trial had blocks undone': (history) => history.all('misled').filter(({ most }) => most.includes(0)) };
