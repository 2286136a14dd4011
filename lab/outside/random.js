import { createHash } from 'node:crypto';

/** Draws that follow from a seed and a purpose alone, so that one purpose's draws never shift another's. */
export class Random {
  #prefix;
  #draws = 0;

  constructor(seed, purpose) {
    this.#prefix = `${seed} ${purpose} `;
  }

  fraction() {
    return createHash('sha256').update(this.#prefix + this.#draws++).digest().readUInt32BE() / 2 ** 32;
  }

  below(limit) {
    return Math.floor(this.fraction() * limit);
  }

  between(least, most) {
    return least + this.below(most - least + 1);
  }

  chance(probability) {
    return this.fraction() < probability;
  }

  pick(choices) {
    return choices[this.below(choices.length)];
  }

  shuffled(choices) {
    const left = [...choices];
    return choices.map(() => left.splice(this.below(left.length), 1)[0]);
  }
}
