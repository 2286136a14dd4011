// A seat's node is stopped, and one with the same id, address and data but keys that nobody has voted in takes its place. No node may link to it.
// Use four nodes, and a seed without the bit 2.
import { cpSync, readFileSync, rmSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';

const TRYING_MILLIS = 12_000;

export const ofOne = {
  async impostor(machine, { federation, machines, recorder: { log } }) {
    const links = () => machines.filter((other) => other !== machine).flatMap(({ id }) => readFileSync(federation.path(`node${id}.log`), 'utf8').split(`linked to node ${machine.id},`).slice(1)).length;
    const [coop, saved] = [federation.path(`coop${machine.id}`), federation.path('true-coop')];
    await machine.kill();
    cpSync(coop, saved, { recursive: true });
    await federation.rekey(machine.id);
    const before = links();
    machine.start();
    await sleep(TRYING_MILLIS);
    await machine.kill();
    log.announce('impostor', { node: machine.id, links: links() - before });
    rmSync(coop, { recursive: true });
    cpSync(saved, coop, { recursive: true });
    rmSync(saved, { recursive: true });
    await machine.plugIn();
    return () => machine.start();
  },
};

export const checks = { "P7 only the roster's keys become peers": (history) => history.all('impostor').filter(({ links }) => links > 0) };
