/** Keys as files. A browser may delete what a site has stored, so every key that the page makes is a file too. */
import { useSignal } from "@preact/signals";
import {
  accountName,
  formatKeyFile,
  hasKey,
  type KeyFile,
  parseKeyFile,
  provePossession,
  type SigningKey,
} from "../../src/index.ts";
import { takeOverFrom } from "../closed-spaces.ts";
import { Confirmation, ConfirmedForm, type Question } from "../confirmation.tsx";
import { generateKey } from "../device-key.ts";
import { download, FileDrop, Form } from "../parts.tsx";
import type { Session } from "../session.ts";
import { complaint, keyWords } from "../words.ts";
import { reviewChange } from "./change.tsx";

const MAX_KEY_FILE_BYTES = 4_096;

const saved = new WeakSet<SigningKey>();

/** The same question, which can be confirmed only once the file has been saved. */
export function withKeyFile(file: KeyFile, question: Question): Question {
  const name = [
    "commons",
    ...(file.account === undefined ? [] : [accountName(file.account)]),
    keyWords(file.key.publicKey),
  ];
  const save = () => {
    download(`${name.join("_")}.key`, formatKeyFile(file));
    saved.add(file.key);
  };
  return {
    ...question,
    says: [
      ...question.says,
      "The key file opens your account on any device. Keep it safe: whoever has it can spend your credits.",
      <Form key="save" button="Save the key file" quiet onSubmit={save} />,
    ],
    act() {
      if (!saved.has(file.key)) throw new Error("Save the key file first.");
      return question.act();
    },
  };
}

export function MakeSpareKey({ session, quiet }: { session: Session; quiet?: boolean }) {
  const review = async () => {
    const key = generateKey();
    const change = { kind: "addKey", newKey: await provePossession(key, session.account) } as const;
    const question = await reviewChange(session, change, "Make it", [
      "It is one more key to your account. You get its file once the ledger has taken it.",
    ]);
    return { ...question, title: "Make a spare key?", act: () => session.spares.keep(key).then(question.act) };
  };
  return <ConfirmedForm button="Download a spare key" quiet={quiet} review={review} />;
}

export function UnsavedSpareKey({ session: { spares, access, account } }: { session: Session }) {
  const isPutOff = useSignal(false);
  const key = spares.unsaved.value.find(({ publicKey }) => access && hasKey(access, publicKey));
  if (!key) return null;
  if (isPutOff.value) {
    return (
      <div class="notice bad row">
        <span class="grow">Your spare key is not saved yet.</span>
        <Form button="Save it now" onSubmit={() => (isPutOff.value = false)} />
      </div>
    );
  }
  const question = {
    title: "Your spare key is ready",
    says: [],
    button: "I have saved it",
    act: () => spares.markSaved(key),
  };
  return (
    <Confirmation
      question={withKeyFile({ key, account }, question)}
      onClose={(isSaved) => (isPutOff.value = !isSaved)}
    />
  );
}

export const readKeyFile = async (file: File) => parseKeyFile(await file.slice(0, MAX_KEY_FILE_BYTES).text());

/** For a key that left the account before it had handed over. */
export function TakeOver({ session }: { session: Session }) {
  const said = useSignal("");
  const take = async (file: File) => {
    said.value = "Looking…";
    try {
      said.value = (await takeOverFrom(session, (await readKeyFile(file)).key))
        ? "This device now reads all that the earlier key could."
        : "That key opens nothing that this device lacks.";
    } catch (error) {
      said.value = `${complaint(error)} Keep the file.`;
    }
  };
  return (
    <details>
      <summary>Old posts or references are locked</summary>
      <p>A key that has left the account still opens what it could before. Its file does not leave this device.</p>
      <FileDrop label="Choose the earlier key's file" onFile={take} />
      <p role="status">{said.value}</p>
    </details>
  );
}

/** For a key that can only sign. */
export function RenewKey({ session }: { session: Session }) {
  const { account, keyring } = session;
  const review = async () => {
    const key = generateKey();
    const question = await reviewChange(
      session,
      { kind: "rotateKey", newKey: await provePossession(key, account) },
      "Renew it",
      ["A new key takes the old one's place in this browser and in your account."],
    );
    const act = () => keyring.expectSuccessor(key).then(question.act);
    return withKeyFile({ key, account }, { ...question, title: "Renew this browser's key?", act });
  };
  return (
    <>
      <p class="notice">
        This browser's key was made by an earlier page, and cannot open closed spaces or sealed references.
      </p>
      <ConfirmedForm button="Renew this browser's key" review={review} />
    </>
  );
}
