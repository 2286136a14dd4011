// The loss of unsynced writes, by the laboratory's shim, which notes each sync that a node makes.
import { execFile } from 'node:child_process';
import { realpathSync } from 'node:fs';
import { promisify } from 'node:util';

export class Power {
  #command;
  #shim;

  /** Where the shim cannot be built, a power loss is only a kill, and the run says so. */
  static async install(federation) {
    const power = new Power();
    power.#command = await federation.labCommand('disk.VolatileDisk');
    power.#shim = await power.#run('build-shim', federation.folder).catch((error) => console.log(`No unsynced write will be lost: ${error.stderr}`));
    return power;
  }

  environmentFor(disk) {
    return this.#shim && { LD_PRELOAD: this.#shim, COMMONS_DISK: realpathSync(disk), COMMONS_LISTINGS: `${disk}-listings` };
  }

  /** Takes all that the folder holds as synced. */
  async syncAll(disk) {
    if (this.#shim) await this.#run('sync-all', disk, `${disk}-listings`, this.#shim);
  }

  /** Gives the number of bytes by which files were cut short. */
  async lose(disk) {
    return this.#shim ? Number(await this.#run('lose-power', disk, `${disk}-listings`, this.#shim)) : 0;
  }

  async #run(...words) {
    const [java, ...options] = this.#command;
    return (await promisify(execFile)(java, [...options, ...words])).stdout.trim();
  }
}
