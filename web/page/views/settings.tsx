import { Connection } from "../connection.ts";
import type { Keyring } from "../keyring.ts";
import { Card, Form } from "../parts.tsx";
import type { Session } from "../session.ts";
import { connectTo, NodesField } from "./connect.tsx";
import { OtherAccount } from "./joining.tsx";

export function Settings({
  connection,
  keyring,
  session,
}: {
  connection: Connection;
  keyring: Keyring;
  session: Session | undefined;
}) {
  const removeKey = () => {
    const isWaiting = session?.outbox.errands.value.some(({ fate }) => fate.kind === "waiting");
    const warning = isWaiting ? " Something that you did is still waiting, and may yet happen." : "";
    return (
      confirm(
        `Remove your key and your receipts from this browser? Without another device or guardians, the account is lost for good.${warning}`,
      ) && keyring.forget()
    );
  };
  const toggleOthers = () => {
    connection.keepsToList = !connection.keepsToList;
    location.reload();
  };
  const changeNetwork = async () => {
    await Connection.forget();
    location.reload();
  };
  return (
    <div class="columns">
      <div>
        {keyring.key.value && (
          <Card title="Your key">
            <p>It was made for this browser, and cannot be copied out of it.</p>
            <OtherAccount keyring={keyring} />
            <Form button="Remove it from this browser" quiet onSubmit={removeKey} />
          </Card>
        )}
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
        <Form button="Change to another network" quiet onSubmit={changeNetwork} />
      </Card>
    </div>
  );
}
