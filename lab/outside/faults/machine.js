// One node's process and its disk, handled as docs/OPERATING.md says.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { cpSync, existsSync, openSync, closeSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { cp } from 'node:fs/promises';
import { setTimeout as sleep } from 'node:timers/promises';

const JAVA_OPTIONS = '-Xmx768m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1';
const STOPPING_MILLIS = 200;

export class Machine {
  #process = null;
  #federation;
  #settings;
  #log;

  constructor(id, federation, settings, log) {
    this.id = id;
    this.#federation = federation;
    this.#settings = settings;
    this.#log = log;
    process.on('exit', () => this.#process?.kill('SIGKILL'));
  }

  get isRunning() {
    return this.#process !== null;
  }

  start(...flags) {
    if (this.isRunning) return;
    const configured = readFileSync(this.#path('node.conf'), 'utf8').replace(/^(listen = )0\.0\.0\.0/m, '$1127.0.0.1');
    writeFileSync(this.#path('relayed.conf'), [configured, ...this.#settings, ''].join('\n'));
    const output = openSync(this.#federation.path(`node${this.id}.log`), 'a');
    const child = spawn(this.#federation.path('program/commons'), ['node', ...flags, this.#path('relayed.conf')], {
      stdio: ['ignore', output, output],
      env: { COMMONS_JAVA_OPTIONS: JAVA_OPTIONS, ...process.env },
    });
    closeSync(output);
    this.#process = child.on('exit', (code, signal) => {
      this.#process = null;
      if (signal !== 'SIGKILL') this.#log.announce('died', { node: this.id, code, signal });
    });
  }

  async kill() {
    if (!this.isRunning) return;
    this.#process.kill('SIGKILL');
    await once(this.#process, 'exit');
  }

  pause() {
    this.#process?.kill('SIGSTOP');
  }

  resume() {
    this.#process?.kill('SIGCONT');
  }

  get hasBackup() {
    return existsSync(this.#path('backup'));
  }

  /** The process stands still meanwhile, so the copy is of one instant. */
  async backUp() {
    this.pause();
    await sleep(STOPPING_MILLIS);
    rmSync(this.#path('backup'), { recursive: true, force: true });
    await cp(this.#path('data'), this.#path('backup'), { recursive: true });
    this.resume();
  }

  wipe() {
    rmSync(this.#path('data'), { recursive: true, force: true });
  }

  restore() {
    this.wipe();
    cpSync(this.#path('backup'), this.#path('data'), { recursive: true });
  }

  #path(name) {
    return this.#federation.path(`coop${this.id}/node`, name);
  }
}
