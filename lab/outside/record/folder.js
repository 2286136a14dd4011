// A member's folder, and the `commons` command that they run in it.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdirSync, writeFileSync } from 'node:fs';
import { seedOf } from '../protocol/actions.js';

const JAVA_OPTIONS = '-Xmx256m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC';

export const nameOf = (account) => `${account}-${String(98 - ((account * 100) % 97)).padStart(2, '0')}`;

export class Folder {
  /** The federation's folder that holds the release. */
  release = 'program';
  #federation;
  #name;

  /** The member's key is called `me`. */
  constructor(federation, name, { account, keys }, addresses = federation.access.addresses) {
    this.#federation = federation;
    this.#name = name;
    mkdirSync(this.path('keys'), { recursive: true });
    writeFileSync(this.path('keys/me.key'), `secret = ${seedOf(keys).toString('hex')}\naccount = ${nameOf(account)}\n`, { mode: 0o600 });
    writeFileSync(this.path('client.conf'), `network = ${federation.network}\nnodes = ${addresses.join(' ')}\n`);
  }

  path(name) {
    return this.#federation.path(this.#name, name);
  }

  /** Gives its exit `code`, which is null if `meanwhile` killed it, and what it `said`. */
  async run(words, meanwhile = () => {}) {
    const env = { ...process.env, COMMONS_JAVA_OPTIONS: JAVA_OPTIONS };
    const command = spawn(this.#federation.path(this.release, 'commons'), [...words.map(String), '--dir', this.path('')], { env });
    let said = '';
    for (const stream of [command.stdout, command.stderr]) stream.on('data', (data) => (said += data));
    meanwhile(command);
    const [code] = await once(command, 'close');
    return { code, said };
  }
}
