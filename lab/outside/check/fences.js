// Fences, as docs/PROTOCOL.md gives them.
export const FENCE_VERDICTS = { 117: 'fenced', 118: 'fence too low' };

const [LOWEST_NUMBER, LEAST_GAP] = [2 ** 41, 2 ** 30];
const STOPPED = ['transfer', 'payRequest', 'payFrom', 'payDebt', 'sealedTransfer'];

export class Fences {
  #byKey = new Map();

  /** The fence's own number is among those that are `used`. */
  fence({ signer, signedBy, actionNumber }, { used }) {
    const nextFree = [...used].reduce((free, number) => (number === actionNumber ? free : Math.max(free, number + 1)), 0);
    return {
      objections: { 'fence too low': actionNumber < Math.max(LOWEST_NUMBER, nextFree + LEAST_GAP) },
      effect: () => this.#byKey.set(`${signer} ${signedBy}`, actionNumber),
    };
  }

  stops({ signer, key, number, operation }) {
    return STOPPED.includes(operation.kind) && number >= LOWEST_NUMBER && number < this.#byKey.get(`${signer} ${key}`);
  }
}
