// A space's records, written a second time. Nothing here is ever swept: what has expired is left out wherever it is looked at.
export const RECORD_VERDICTS = { 92: 'version differs', 93: 'not the owner', 94: 'already expired' };
const [MEMBER, MODERATOR] = [1, 2];

const isLive = ({ expires }, time) => expires === 0 || time < expires;

export class Records {
  #model;
  #spaces = [];

  constructor(model) {
    this.#model = model;
  }

  shown(space, time) {
    return [...this.#of(space).records].filter(([, record]) => isLive(record, time)).sort(([a], [b]) => Buffer.compare(Buffer.from(a), Buffer.from(b)));
  }

  /** None of the recorder's is sealed, and none of its writers leaves. */
  writeRecords({ signer, space, writes, fee, created, block }, account) {
    const [place, role] = [this.#of(space), this.#model.spaces[space].roles.get(signer)];
    const live = new Map(this.shown(space, block.time));
    const isForbidden = ({ kind, key }) => kind !== 'expect' && live.has(key) && live.get(key).owner !== signer && !live.get(key).isShared && !(kind === 'delete' && role >= MODERATOR);
    const payment = fee && this.#model.transfer({ signer, ...fee, block }, account);
    const puts = writes.filter(({ kind }) => kind === 'put');
    return {
      objections: {
        ...payment?.objections,
        'not in space': !(role >= MEMBER),
        'version differs': writes.some(({ key, expected }) => expected !== (live.get(key)?.version ?? 0)),
        'not the owner': writes.some(isForbidden),
        'already expired': puts.some(({ content }) => !isLive(content, block.time)),
        'its version is out of turn': created !== place.version + 1,
      },
      effect: () => {
        payment?.effect();
        place.version++;
        for (const { kind, key } of writes) if (kind === 'delete') place.records.delete(key);
        for (const { key, content } of puts) place.records.set(key, { version: place.version, owner: signer, fee, puts: puts.length, ...content });
      },
    };
  }

  #of(space) {
    return (this.#spaces[space] ??= { version: 0, records: new Map() });
  }
}
