// Nodes leave out a signer's key where they expect a peer to know it. So beside the faults, members change keys all the time, also back to an earlier one,
// and pay with the old and the new key while the change is on its way. Use it with faults that make nodes lag or replay, and with `audit`.
import { keyPair, operations } from '../protocol/actions.js';

const MEMBERS = 6;
const KEYS_EACH = 3;
const CREDITS = 1;

export async function beside({ recorder: { crowd, courier }, random }, isOver) {
  await Promise.all(Array.from({ length: MEMBERS }, async () => {
    const ring = Array.from({ length: KEYS_EACH }, () => keyPair());
    const member = await crowd.enrol(ring[0]);
    const payment = () => operations.transfer(random.pick(crowd.members).account, CREDITS);
    while (!isOver()) {
      const next = random.pick(ring.filter((keys) => keys !== member.keys));
      const rotation = courier.perform(member, operations.rotateKey(next, member.account));
      for (const keys of [member.keys, next]) courier.sendOnce(courier.sign(member, payment(), { keys }));
      await rotation;
      member.keys = next;
      for (let left = random.pick([0, 1, 10]); left > 0; left--) await courier.perform(member, payment());
    }
  }));
}
