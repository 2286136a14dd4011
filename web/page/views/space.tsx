import { useSignal } from "@preact/signals";
import { useMemo, useRef } from "preact/hooks";
import { answerTo, parseAnswer, queries } from "../../src/index.ts";
import { ConfirmedForm } from "../confirmation.tsx";
import { Card, Field, type Fields, Form, POLL_MILLIS, useEvery, useWatched } from "../parts.tsx";
import type { Session } from "../session.ts";
import { type ShownPost, Thread } from "../thread.ts";
import { when } from "../words.ts";
import { RenewKey } from "./key-file.tsx";
import { Who } from "./payee.tsx";
import { Polls } from "./polls.tsx";
import { Records } from "./records.tsx";
import { listingOf, Roles, reviewBan, Standing } from "./space-people.tsx";

const REREAD_MILLIS = 30_000;
const SHORT_POST_CHARACTERS = 400;
const SHORT_POST_LINES = 12;
const ILLEGIBLE = {
  readable: "",
  erased: "Erased.",
  "awaiting key": "Locked on this device.",
  withheld: "Written while you were not a member.",
  garbled: "Its author sent something that nobody can read.",
};

interface Props {
  readonly session: Session;
  readonly number: bigint;
}

export function SpaceView({ session, number, first }: Props & { first: bigint | undefined }) {
  const answered = useSignal<bigint | undefined>(undefined);
  const rest = useRef<HTMLDivElement>(null);
  const thread = useMemo(() => new Thread(session, number, first), [number]);
  useEvery(POLL_MILLIS, () => thread.refresh());
  useEvery(POLL_MILLIS, () => thread.tend());
  useEvery(REREAD_MILLIS, () => thread.reread(), [session.receipts, thread.space.value?.value?.newestAction]);

  const lookUp = async () => ({ listing: await listingOf(session, number, session.account) });
  const listed = useWatched(lookUp, [number, session.receipts]).value;

  const reading = thread.space.value;
  if (!reading?.value)
    return (
      <Card title={`Space ${number}`}>
        <p>{reading ? "There is no space with that number." : "Looking…"}</p>
      </Card>
    );
  const space = reading.value;
  const listing = listed?.listing;
  const role = listing?.isBan === false ? "invited" : session.record?.roles.find((each) => each.space === number)?.role;
  const [isIn, moderates] = [role !== undefined && role !== "invited", role === "admin" || role === "moderator"];
  const post = async (field: Fields) => {
    if (!field("body")) throw new RangeError("Write something first.");
    const text = answered.value === undefined ? field("body") : answerTo(answered.value, field("body"));
    const isSent = (await thread.post(new TextEncoder().encode(text))) !== false;
    if (isSent) answered.value = undefined;
    return isSent;
  };
  const answer = (post: bigint | undefined) => {
    answered.value = post;
    document.querySelector<HTMLElement>("textarea[name=body]")?.focus();
  };
  const showRest = () => {
    rest.current?.focus({ preventScroll: true });
    rest.current?.scrollIntoView();
  };
  return (
    <div class="columns wide-first">
      <Card title={<bdi>{space.name || `Space ${number}`}</bdi>}>
        {isIn && (
          <button type="button" class="link only-on-phones" onClick={showRest}>
            Go to its {space.secrecy ? "" : "polls, "}records and people
          </button>
        )}
        {space.secrecy && session.record && !isIn && <p class="notice">Only its members can read this space.</p>}
        {space.secrecy && session.leavesAt !== undefined && (
          <p class="notice">This device is being removed, so it is shown none of this space's posts.</p>
        )}
        {isIn && thread.needsNewKey.value && <RenewKey session={session} />}
        {isIn && !thread.needsNewKey.value && (
          <Form button="Post" onSubmit={post}>
            <Field
              label={answered.value === undefined ? "Write a post" : `Answer post ${answered.value}`}
              name="body"
              rows={2}
              hint={
                space.secrecy
                  ? "It is encrypted. Only this space's members can read it."
                  : "Anyone who can reach the network can read it."
              }
            />
          </Form>
        )}
        {answered.value !== undefined && <Form button="Do not answer" quiet onSubmit={() => answer(undefined)} />}
        {first !== undefined && (
          <p>
            From post {String(first)} back. <a href={`#spaces/${number}`}>Show the newest</a>
          </p>
        )}
        {isIn && thread.posts.value.some(({ legibility }) => legibility === "awaiting key") && (
          <p class="notice" role="status">
            This device lacks the keys of some posts. They open here once another member, or your other device, next
            opens this space. If only an earlier key of yours opens them, <a href="#keys">choose its file</a>.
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
      <div ref={rest} tabindex={-1} class={isIn ? "" : "first-on-phones"}>
        <Standing
          session={session}
          number={number}
          space={space}
          role={role}
          isBanned={listed && listing?.isBan === true}
        />
        {!space.secrecy && !session.connection.isInVersion1 && (
          <Polls session={session} space={number} isIn={isIn} isOpen={space.open} />
        )}
        {isIn && !session.connection.isInVersion1 && (
          <Records session={session} space={number} isClosed={!!space.secrecy} moderates={moderates} />
        )}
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
  post: ShownPost;
  moderates: boolean;
  onAnswer: (() => void) | undefined;
}) {
  const { space, author } = post;
  const isOwn = author === session.account;
  const { answers, text } = parseAnswer(new TextDecoder().decode(post.text));
  const erase = () => ({
    title: "Erase this post?",
    says: [
      <Words key="post" text={text} />,
      "The nodes erase it at once, and it cannot be brought back. A page that is left open shows it until its reader next looks.",
    ],
    button: "Erase it",
    act: async () => session.outbox.send((await session.connection.read(queries.erasure(post.number))).value),
  });
  return (
    <li>
      <small>
        <strong>
          <Who session={session} account={author} />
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
      {post.text ? <Words text={text} /> : <p class="faint">{ILLEGIBLE[post.legibility]}</p>}
      <div class="byline row">
        {post.text && onAnswer && <Form button="Answer" quiet onSubmit={onAnswer} />}
        {post.legibility !== "erased" && (isOwn || moderates) && <ConfirmedForm button="Erase" quiet review={erase} />}
        {moderates && !isOwn && (
          <ConfirmedForm button="Ban its author" quiet review={() => reviewBan(session, space, author)} />
        )}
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
