// Promises 72, 88 and 98. `commons pay` is killed around the moment at which it sends, and repeated until it ends. Each payment must be made once.
// At the end the member saves a statement, which must have those payments and verify offline, but not once a line is changed, added or left out.
import { readFileSync, readdirSync, statSync, writeFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { changes } from '../protocol/actions.js';
import { Folder, nameOf } from '../record/folder.js';

const KILLS = 2;
const ATTEMPTS = 12;
const PAUSE_MILLIS = 4_000;

let folder;

/** Soon after it has first written to its folder, however long it takes to start. */
async function killWhileSending(command, random) {
  const started = Date.now();
  const hasWritten = () => readdirSync(folder.path(''), { recursive: true }).some((name) => statSync(folder.path(name), { throwIfNoEntry: false })?.mtimeMs > started);
  while (command.exitCode === null && !hasWritten()) await sleep(20);
  await sleep(random.below(random.pick([50, 500, 2_000])));
  command.kill('SIGKILL');
}

export async function beside({ federation, recorder: { crowd, council, log }, random }, isOver) {
  const [payer, payee] = await Promise.all([crowd.enrol(), crowd.enrol()]);
  await council.decide(() => changes.issue(payer.account, 1e6));
  folder = new Folder(federation, 'desk', payer);
  const pay = (amount, meanwhile) => folder.run(['pay', nameOf(payee.account), amount, '--reference', `errand ${amount}`, '--as', 'me'], meanwhile);
  log.announce('refusable', { what: 'half a credit', ...(await pay(1.5)) });
  for (let amount = 101; !isOver(); amount++) {
    const endings = [];
    const isFinished = () => endings.some(({ code, said }) => code === 0 || (code === 1 && /position \d/i.test(said)));
    while (endings.length < ATTEMPTS && (endings.length <= KILLS || !isFinished())) {
      endings.push(await pay(amount, (command) => endings.length < KILLS && killWhileSending(command, random)));
    }
    log.add('errand', { payer: payer.account, amount, isFinished: isFinished(), endings });
    await sleep(PAUSE_MILLIS);
  }
}

export async function afterwards({ federation, recorder: { log } }) {
  const file = folder.path('statement.csv');
  const verify = () => folder.run(['verify', file, '--network', federation.network]);
  await folder.run(['statement', 'me', '--out', file]);
  const lines = readFileSync(file, 'utf8').split(/(?<=\n)/);
  log.add('statementSaved', { lines, ...(await verify()) });
  const place = lines.findIndex((line) => line.includes('errand'));
  const forgeries = { changed: [lines[place].replace('errand', 'erranb')], added: [lines[place], lines[place]], 'left out': [] };
  for (const [how, replacement] of Object.entries(forgeries)) {
    writeFileSync(file, lines.toSpliced(place, 1, ...replacement).join(''));
    log.announce('refusable', { what: `a statement with a line ${how}`, ...(await verify()) });
  }
}

export const checks = {
  *'P3 an interrupted payment that is repeated is made once'(history) {
    for (const errand of history.all('last').length > 0 ? history.all('errand') : []) {
      const made = history.order.filter(({ action, verdict }) => action.signer === errand.payer && action.operation.amount === errand.amount && verdict === 0).length;
      if (made !== 1 || !errand.isFinished || errand.endings.filter(({ code }) => code === 0).length > 1) yield { made, ...errand };
    }
  },

  'P8 a saved statement has every payment, and verifies offline': (history) =>
    history.all('statementSaved').filter(({ code, lines }) => code !== 0 || lines.filter((line) => line.includes('errand')).length !== history.all('errand').length),

  'the command refuses a fraction and an altered statement': (history) => history.all('refusable').filter(({ code }) => code === 0),
};
