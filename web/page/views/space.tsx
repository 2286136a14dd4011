import { useMemo } from "preact/hooks";
import {
  accountName,
  parseAccountName,
  queries,
  type Role,
  type Space,
  salted,
  type WholePost,
} from "../../src/index.ts";
import { Card, Choice, Field, Form, POLL_MILLIS, useEvery } from "../parts.tsx";
import type { Session } from "../session.ts";
import { Thread } from "../thread.ts";
import { counted, when } from "../words.ts";

const REREAD_MILLIS = 30_000;
const SHORT_POST_CHARACTERS = 400;
const SHORT_POST_LINES = 12;

interface Props {
  readonly session: Session;
  readonly number: bigint;
}

export function SpaceView({ session, number }: Props) {
  const thread = useMemo(() => new Thread(session.connection, number), [number]);
  const receipts = session.outbox.errands.value
    .filter(({ fate }) => fate.kind === "receipted")
    .map(({ id }) => id)
    .join();
  useEvery(POLL_MILLIS, () => thread.refresh());
  useEvery(REREAD_MILLIS, () => thread.reread(), [receipts]);

  const reading = thread.space.value;
  if (!reading?.value)
    return (
      <Card title={`Space ${number}`}>
        <p>{reading ? "There is no space with that number." : "Looking…"}</p>
      </Card>
    );
  const role = session.record?.roles.find(({ space }) => space === number)?.role;
  const post = (field: (name: string) => string) =>
    session.outbox.send({ kind: "post", space: number, body: salted(new TextEncoder().encode(field("body"))) });
  return (
    <div class="columns wide-first">
      <Card title={<bdi>{reading.value.name || `Space ${number}`}</bdi>}>
        {role && role !== "invited" && (
          <Form button="Post" onSubmit={post}>
            <Field label="Write a post" name="body" rows={2} hint="Anyone who can reach the network can read it." />
          </Form>
        )}
        <ul class="posts" aria-label="Posts">
          {thread.posts.value.map((each) => (
            <PostView key={String(each.number)} session={session} post={each} />
          ))}
        </ul>
        {reading.value.posts === 0n && <p class="faint">Nobody has posted yet.</p>}
        {thread.hasEarlier && <Form button="Show earlier posts" quiet onSubmit={() => thread.showEarlier()} />}
      </Card>
      <div>
        <Standing session={session} number={number} space={reading.value} role={role} />
        {(role === "admin" || role === "moderator") && (
          <Roles session={session} number={number} isAdmin={role === "admin"} />
        )}
      </div>
    </div>
  );
}

function PostView({ session, post }: { session: Session; post: WholePost }) {
  const isOwn = post.author === session.account;
  const erase = async () =>
    confirm("Erase this post for everyone?") &&
    session.outbox.send((await session.connection.read(queries.erasure(post.number))).value);
  return (
    <li>
      <div class="byline">
        <small class="grow">
          <strong>
            {accountName(post.author)}
            {isOwn && " (you)"}
          </strong>{" "}
          · {when(post.time)}
        </small>
        {isOwn && post.text && <Form button="Erase" quiet onSubmit={erase} />}
      </div>
      {post.text ? <Words text={new TextDecoder().decode(post.text)} /> : <p class="faint">Erased by its author.</p>}
    </li>
  );
}

/** A long post scrolls in its own box, which a keyboard must be able to reach. */
function Words({ text }: { text: string }) {
  const isLong = text.length > SHORT_POST_CHARACTERS || text.split("\n").length > SHORT_POST_LINES;
  return (
    <p class={isLong ? "words long" : "words"} dir="auto" tabindex={isLong ? 0 : undefined}>
      {text}
    </p>
  );
}

function Standing({ session: { outbox }, number, space, role }: Props & { space: Space; role: Role | undefined }) {
  const mayJoin = role === "invited" || (!role && space.open);
  return (
    <Card title={`Space ${number}`}>
      <p>
        {counted(space.members, "member")}. {space.open ? "Anyone may join." : "Joining is by invitation."}
      </p>
      {role && (
        <p>
          Your role:{" "}
          <span class="tag" data-testid="role">
            {role}
          </span>
        </p>
      )}
      <div class="row">
        {mayJoin && <Form button="Join" onSubmit={() => outbox.send({ kind: "join", space: number })} />}
        {role && (
          <Form
            button={role === "invited" ? "Decline" : "Leave"}
            quiet
            onSubmit={() => outbox.send({ kind: "leave", space: number })}
          />
        )}
      </div>
    </Card>
  );
}

function Roles({ session: { outbox }, number: space, isAdmin }: Props & { isAdmin: boolean }) {
  const invite = (field: (name: string) => string) =>
    outbox.send({ kind: "invite", space, member: parseAccountName(field("member")) });
  const setRole = (field: (name: string) => string) =>
    outbox.send({ kind: "setRole", space, member: parseAccountName(field("member")), role: field("role") as "member" });
  return (
    <Card title="People">
      <Form button="Invite" quiet onSubmit={invite}>
        <Field label="Account to invite" name="member" />
      </Form>
      {isAdmin && (
        <Form button="Set role" quiet onSubmit={setRole}>
          <Field label="Member's account" name="member" />
          <Choice label="New role" name="role" options={["member", "moderator", "admin"]} />
        </Form>
      )}
    </Card>
  );
}
