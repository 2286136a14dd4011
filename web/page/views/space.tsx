import { useSignal } from "@preact/signals";
import { useMemo } from "preact/hooks";
import {
  accountName,
  answerTo,
  parseAccountName,
  parseAnswer,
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

export function SpaceView({ session, number, first }: Props & { first: bigint | undefined }) {
  const answered = useSignal<bigint | undefined>(undefined);
  const thread = useMemo(() => new Thread(session.connection, number, first), [number]);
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
  const space = reading.value;
  const listing = space.listings.find(({ account }) => account === session.account);
  const role = listing?.isBan === false ? "invited" : session.record?.roles.find((each) => each.space === number)?.role;
  const [isIn, moderates] = [role !== undefined && role !== "invited", role === "admin" || role === "moderator"];
  const post = async (field: (name: string) => string) => {
    const text = answered.value === undefined ? field("body") : answerTo(answered.value, field("body"));
    await session.outbox.send({ kind: "post", space: number, body: salted(new TextEncoder().encode(text)) });
    answered.value = undefined;
  };
  const answer = (post: bigint | undefined) => {
    answered.value = post;
    document.querySelector("textarea")?.focus();
  };
  return (
    <div class="columns wide-first">
      <Card title={<bdi>{space.name || `Space ${number}`}</bdi>}>
        {isIn && (
          <Form button="Post" onSubmit={post}>
            <Field
              label={answered.value === undefined ? "Write a post" : `Answer post ${answered.value}`}
              name="body"
              rows={2}
              hint="Anyone who can reach the network can read it."
            />
          </Form>
        )}
        {answered.value !== undefined && <Form button="Do not answer" quiet onSubmit={() => answer(undefined)} />}
        {first !== undefined && (
          <p>
            From post {String(first)} back. <a href={`#spaces/${number}`}>Show the newest</a>
          </p>
        )}
        <ul class="posts" aria-label="Posts">
          {thread.posts.value.map((each) => (
            <PostView
              key={String(each.number)}
              session={session}
              post={each}
              moderates={moderates}
              onAnswer={isIn ? () => answer(each.number) : undefined}
            />
          ))}
        </ul>
        {space.posts === 0n && <p class="faint">Nobody has posted yet.</p>}
        {thread.earlier !== undefined &&
          (thread.isFull ? (
            <a href={`#spaces/${number}/${thread.earlier}`}>Show earlier posts</a>
          ) : (
            <Form button="Show earlier posts" quiet onSubmit={() => thread.showEarlier()} />
          ))}
      </Card>
      <div>
        <Standing session={session} number={number} space={space} role={role} isBanned={listing?.isBan} />
        {moderates && (
          <Roles session={session} number={number} space={space} isAdmin={role === "admin" || space.admins === 0n} />
        )}
      </div>
    </div>
  );
}

function PostView({
  session,
  post,
  moderates,
  onAnswer,
}: {
  session: Session;
  post: WholePost;
  moderates: boolean;
  onAnswer: (() => void) | undefined;
}) {
  const { space, author } = post;
  const isOwn = author === session.account;
  const { answers, text } = parseAnswer(new TextDecoder().decode(post.text));
  const erase = async () =>
    confirm("Erase this post for everyone?") &&
    session.outbox.send((await session.connection.read(queries.erasure(post.number))).value);
  const ban = () =>
    confirm(`Ban ${accountName(author)} from this space?`) &&
    session.outbox.send({ kind: "expel", space, member: author, bans: true });
  return (
    <li>
      <small>
        <strong>
          {accountName(author)}
          {isOwn && " (you)"}
        </strong>{" "}
        · <a href={`#spaces/${space}/${post.number}`}>{when(post.time)}</a>
        {answers !== undefined && (
          <>
            {" "}
            · <a href={`#spaces/${space}/${answers}`}>answers post {String(answers)}</a>
          </>
        )}
      </small>
      {post.text ? <Words text={text} /> : <p class="faint">Erased.</p>}
      <div class="byline row">
        {post.text && onAnswer && <Form button="Answer" quiet onSubmit={onAnswer} />}
        {post.text && (isOwn || moderates) && <Form button="Erase" quiet onSubmit={erase} />}
        {moderates && !isOwn && <Form button="Ban its author" quiet onSubmit={ban} />}
      </div>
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

function Standing({
  session: { outbox },
  number,
  space,
  role,
  isBanned,
}: Props & { space: Space; role: Role | undefined; isBanned: boolean | undefined }) {
  const mayJoin = role === "invited" || (!role && space.open && !isBanned);
  const leave = () =>
    (role !== "admin" ||
      space.admins > 1n ||
      confirm("You are its last admin. Only a moderator could take over after you. Leave?")) &&
    outbox.send({ kind: "leave", space: number });
  return (
    <Card title={`Space ${number}`}>
      <p>
        {counted(space.members, "member")}. {space.open ? "Anyone may join." : "Joining is by invitation."}
      </p>
      {isBanned && <p class="bad">You are banned from this space.</p>}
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
        {role && <Form button={role === "invited" ? "Decline" : "Leave"} quiet onSubmit={leave} />}
      </div>
    </Card>
  );
}

function Roles({
  session: { outbox },
  number: space,
  space: { listings },
  isAdmin,
}: Props & { space: Space; isAdmin: boolean }) {
  const expel = (member: bigint, bans: boolean) => outbox.send({ kind: "expel", space, member, bans });
  const invite = (field: (name: string) => string) =>
    outbox.send({ kind: "invite", space, member: parseAccountName(field("member")) });
  const setRole = (field: (name: string) => string) =>
    outbox.send({ kind: "setRole", space, member: parseAccountName(field("member")), role: field("role") as "member" });
  return (
    <Card title="People">
      <Form button="Invite" quiet onSubmit={invite}>
        <Field
          label="Account to invite"
          name="member"
          hint="Send them this page's address too. Only your own co-op's members see an invitation by themselves."
        />
      </Form>
      <Form
        button="Remove"
        quiet
        onSubmit={(field) => expel(parseAccountName(field("member")), field("bans") === "No")}
      >
        <Field label="Account to remove" name="member" />
        <Choice label="May they come back" name="bans" options={["Yes", "No"]} />
      </Form>
      {isAdmin && (
        <Form button="Set role" quiet onSubmit={setRole}>
          <Field label="Member's account" name="member" />
          <Choice label="New role" name="role" options={["member", "moderator", "admin"]} />
        </Form>
      )}
      <ul class="lines" aria-label="Bans and invitations">
        {listings.map(({ account, isBan }) => (
          <li key={String(account)}>
            <span class="grow">
              {accountName(account)} is {isBan ? "banned" : "invited"}
            </span>
            <Form button={isBan ? "Lift" : "Withdraw"} quiet onSubmit={() => expel(account, false)} />
          </li>
        ))}
      </ul>
    </Card>
  );
}
