import { useSignal } from "@preact/signals";
import { Card, Field, type Fields, Form, Loaded } from "../parts.tsx";
import { beginPushes, canBePushedTo, endPushes, mirrorOf, renewPushes } from "../push.ts";
import type { Session } from "../session.ts";

export function Notifications({ session }: { session: Session }) {
  const mirror = useSignal(mirrorOf(session));
  const turnOn = async (field: Fields) => {
    const address = field("mirror").replace(/\/+$/, "");
    if (!/^https?:\/\/\S+$/.test(address)) throw new RangeError("An address is like https://ledger.example.coop.");
    if ((await Notification.requestPermission()) !== "granted") {
      throw new RangeError("This browser does not let the page show notifications. Allow that in its settings.");
    }
    await beginPushes(session, address);
    mirror.value = address;
  };
  const turnOff = async () => {
    await endPushes();
    mirror.value = undefined;
  };
  return (
    <Card title="Notifications">
      <p>Hear of payments, and of anybody who tries to take your account, even while this page is closed.</p>
      {!canBePushedTo() ? (
        <p>That needs the page to come over HTTPS. On an iPhone, first add it to the home screen.</p>
      ) : mirror.value ? (
        <>
          <Loaded load={() => renewPushes(session)}>
            {() => <p role="status">They are on, from {mirror.value}.</p>}
          </Loaded>
          <Form button="Turn them off" quiet onSubmit={turnOff} />
        </>
      ) : (
        <Form button="Turn them on" onSubmit={turnOn}>
          <Field label="Your co-op's mirror" name="mirror" initial={location.origin} hint="It is what sends them." />
        </Form>
      )}
    </Card>
  );
}
