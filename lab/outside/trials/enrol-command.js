// `commons enrol FILE.csv` is killed at moments drawn by lot, and repeated from its folder until it ends. Each row must give one account, which its results name.
import { existsSync, readFileSync, statSync, writeFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { keyPair, operations } from '../protocol/actions.js';
import { sha256 } from '../protocol/encoding.js';
import { Folder, nameOf } from '../record/folder.js';

const ROWS = 300;
const KILLS = 2;
const ATTEMPTS = 12;
const PAUSE_MILLIS = 10_000;

function codeOf(keys) {
  const newKey = operations.enrol(keys).subarray(1);
  return newKey.toString('hex') + sha256(newKey).slice(0, 8);
}

/** The first time soon after it has begun to send, and later once it has noted a receipt, however long it takes to start. */
async function killWhileSending(command, receipts, attempt, random) {
  while (command.exitCode === null && !(existsSync(receipts) && (attempt === 0 || statSync(receipts).size > 0))) await sleep(20);
  await sleep(random.below(attempt === 0 ? 1_500 : 100));
  command.kill('SIGKILL');
}

export async function beside({ federation, recorder: { council, log }, random }, isOver) {
  const steward = keyPair();
  const account = await council.appointSteward(steward, 1);
  const folder = new Folder(federation, 'registry', { account, keys: steward });
  for (let number = 0; !isOver(); number++) {
    const [name, members] = [`intake${number}`, Array.from({ length: ROWS }, () => keyPair())];
    const results = folder.path(`runs/${name}/results.csv`);
    writeFileSync(folder.path('intake.csv'), ['code', ...members.map(codeOf), ''].join('\n'));
    for (let attempt = 0; attempt < ATTEMPTS && !existsSync(results); attempt++) {
      const kill = (command) => attempt < KILLS && killWhileSending(command, folder.path(`runs/${name}/receipts`), attempt, random);
      const { code, said } = await folder.run(['enrol', folder.path('intake.csv'), '--as', 'me', '--run', name], kill);
      log.add('enrolCommand', { name, code, said });
    }
    const rows = existsSync(results) ? readFileSync(results, 'utf8').trim().split(/\r?\n/).slice(1) : [];
    log.add('intake', { name, keys: members.map(({ key }) => key.toString('hex')), rows });
    for (let waited = 0; waited < PAUSE_MILLIS && !isOver(); waited += 500) await sleep(500);
  }
}

export const checks = {
  *'P3 each row of an enrolment gives one account, which the results name'(history) {
    if (history.all('last').length === 0) return;
    const enrolments = history.order.filter(({ action, verdict }) => action.operation.kind === 'enrol' && verdict === 0);
    for (const { name, keys, rows } of history.all('intake')) {
      for (const [row, key] of keys.entries()) {
        const accounts = enrolments.filter(({ action }) => action.operation.key === key).map(({ created }) => nameOf(created - 1));
        if (accounts.length !== 1 || rows[row]?.split(',')[1].replace(/^#/, '') !== accounts[0]) yield { name, row, accounts, said: rows[row] };
      }
    }
  },
};
