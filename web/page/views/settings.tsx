import { ConfirmedForm } from "../confirmation.tsx";
import { Connection } from "../connection.ts";
import type { Keyring } from "../keyring.ts";
import { Card, Field, type Fields, Form } from "../parts.tsx";
import { endPushes } from "../push.ts";
import type { Session } from "../session.ts";
import { credits } from "../words.ts";
import { connectTo, NodesField } from "./connect.tsx";
import { OtherAccount } from "./joining.tsx";
import { Membership } from "./membership.tsx";
import { Notifications } from "./notifications.tsx";

export function Settings({
  connection,
  keyring,
  session,
}: {
  connection: Connection;
  keyring: Keyring;
  session: Session | undefined;
}) {
  const removeKey = async () => {
    await session?.refresh().catch(() => {});
    const balance = session?.passbook.lastKnown?.balance ?? 0n;
    if (!keyring.hasFile && balance > 0n && (session?.isOnlyKey || !session?.own)) {
      throw new RangeError(
        `This may be the only key to ${credits(balance)}. First download a spare key, or add a device, under Keys.`,
      );
    }
    return {
      title: "Remove your key from this browser?",
      says: [
        "It goes at once, with your receipts. Without a key file, another device or guardians, the account is lost for good.",
        "So are the closed posts and sealed references that only this key opens, unless you keep its file.",
        session?.errands.value.some(({ fate }) => fate.kind === "waiting") &&
          "Something that you did is still waiting, and may yet happen.",
      ],
      button: "Yes, remove it",
      act: () =>
        endPushes()
          .catch(() => {})
          .then(() => keyring.forget()),
    };
  };
  const toggleOthers = () => {
    connection.keepsToList = !connection.keepsToList;
    location.reload();
  };
  const trustRestart = (field: Fields) => ({
    title: "Follow this restart?",
    says: [
      "From then on this page believes the history that has it. Take the hash only from your co-op, with as much care as the network id.",
    ],
    button: "Yes, follow it",
    act: () => connection.trustRestart(field("hash")).then(() => location.reload()),
  });
  const changeNetwork = () => ({
    title: "Change to another network?",
    says: ["Your key stays in this browser. To come back, you need this network's id and one of its nodes."],
    button: "Yes, change",
    act: () => Connection.forget().then(() => location.reload()),
  });
  return (
    <div class="columns">
      <div>
        {keyring.key.value && (
          <Card title="Your key">
            <p>
              {keyring.hasFile
                ? "It is in this browser, and in your key file."
                : "It is in this browser, and cannot be copied out of it."}
            </p>
            <OtherAccount keyring={keyring} />
            <ConfirmedForm button="Remove it from this browser" quiet review={removeKey} />
          </Card>
        )}
        {session && !connection.isInVersion1 && <Notifications session={session} />}
        {session?.own && !connection.isInVersion1 && <Membership {...session.own} />}
        <Card title="Keep your own copy of this page">
          <p>
            This page checks the nodes, but whoever serves it could serve a false one. It is a single file, and works
            from your own disk or from any site that you trust.
          </p>
          {location.protocol !== "file:" && (
            <a href={location.pathname} download="commons.html">
              Download this page
            </a>
          )}
        </Card>
      </div>
      <Card title="Your network">
        <p>
          <code class="code">{connection.network}</code>
        </p>
        <Form button="Use these nodes" onSubmit={(field) => connectTo(connection.network, field("nodes"))}>
          <NodesField initial={connection.nodes.join("\n")} />
        </Form>
        <p>
          {connection.keepsToList
            ? "This page asks only these."
            : "This page also asks a few near nodes whose co-ops offer them to all. They see which account you look at."}
        </p>
        <Form button={connection.keepsToList ? "Ask others too" : "Ask only these"} quiet onSubmit={toggleOthers} />
        <ConfirmedForm button="Change to another network" quiet review={changeNetwork} />
        <details>
          <summary>If your co-op has given you a restart's hash</summary>
          <ConfirmedForm button="Follow it" quiet review={trustRestart}>
            <Field label="The restart's hash" name="hash" rows={2} />
          </ConfirmedForm>
        </details>
      </Card>
    </div>
  );
}
