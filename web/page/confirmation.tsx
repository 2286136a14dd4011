/** The one way to anything that cannot be undone: a dialog that says what will happen, and when. */
import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useId, useLayoutEffect, useRef } from "preact/hooks";
import { type Fields, Form } from "./parts.tsx";

/** How far a finger strays between two taps that are meant for one place. */
const FINGER_PIXELS = 40;
/** For a tap whose place is not known, as on a link in another app, or when a phone's keyboard closes and the screen shifts. */
const DEAF_MILLIS = 500;

let lastTapY = Number.NaN;
addEventListener("pointerdown", ({ clientY }) => {
  lastTapY = clientY;
});

export interface Question {
  readonly title: ComponentChildren;
  /** A text is one paragraph. */
  readonly says: readonly ComponentChildren[];
  readonly button: string;
  /** Whatever it throws is shown in the dialog, which stays open. */
  readonly act: () => unknown;
}

/** Its buttons never appear under the finger that opened it, and the keyboard's focus is on neither. */
export function Confirmation({ question, onClose }: { question: Question; onClose: (isConfirmed: boolean) => void }) {
  const id = useId();
  const element = useRef<HTMLDialogElement>(null);
  const [isDeaf, isBusy] = [useSignal(true), useSignal(false)];
  useLayoutEffect(() => {
    const dialog = element.current as HTMLDialogElement;
    dialog.showModal();
    dialog.querySelector<HTMLElement>(".says")?.focus();
    keepClearOfFinger(dialog);
    const timer = setTimeout(() => (isDeaf.value = false), DEAF_MILLIS);
    return () => {
      clearTimeout(timer);
      dialog.close();
    };
  }, []);
  const confirm = async () => {
    isBusy.value = true;
    try {
      await question.act();
    } finally {
      isBusy.value = false;
    }
    onClose(true);
  };
  // Escape, or a phone's Back. What has begun cannot be called off, so then the dialog stays.
  const onDismissed = () => (isBusy.value ? element.current?.showModal() : element.current && onClose(false));
  return (
    <dialog ref={element} class={isDeaf.value ? "card deaf" : "card"} aria-labelledby={id} onClose={onDismissed}>
      <div class="says" tabindex={0}>
        <h2 id={id}>{question.title}</h2>
        {question.says.map((part) => (part && typeof part === "string" ? <p key={part}>{part}</p> : part))}
      </div>
      <div class="row answers">
        <Form button={question.button} onSubmit={confirm} />
        {!isBusy.value && <Form button="Cancel" quiet onSubmit={() => onClose(false)} />}
      </div>
    </dialog>
  );
}

function keepClearOfFinger(dialog: HTMLDialogElement): void {
  const { top, bottom } = (dialog.lastElementChild as Element).getBoundingClientRect();
  if (!(lastTapY > top - FINGER_PIXELS && lastTapY < bottom + FINGER_PIXELS)) return;
  const gap = lastTapY > 0.7 * innerHeight ? innerHeight - lastTapY + FINGER_PIXELS : 0;
  dialog.style.marginBottom = `${gap}px`;
  dialog.style.maxHeight = `calc(100% - ${gap}px - 1rem)`;
}

export const Warning = ({ children }: { children: ComponentChildren }) => <p class="notice bad">{children}</p>;

interface Props {
  readonly button: string;
  /** Checks what was typed, and changes nothing. */
  readonly review: (field: Fields, data: FormData) => Question | Promise<Question>;
  readonly quiet?: boolean;
  /** A dialog that is open stays. */
  readonly isHidden?: boolean;
  readonly children?: ComponentChildren;
}

/** A form whose button only asks. Cancel keeps what was typed. */
export function ConfirmedForm({ review, isHidden, ...form }: Props) {
  const asked = useSignal<Parameters<typeof Confirmation>[0] | undefined>(undefined);
  const ask = async (field: Fields, data: FormData) => {
    const question = await review(field, data);
    const isConfirmed = await new Promise<boolean>((onClose) => {
      asked.value = { question, onClose };
    });
    asked.value = undefined;
    return isConfirmed;
  };
  return (
    <>
      {!isHidden && <Form {...form} onSubmit={ask} />}
      {asked.value && <Confirmation {...asked.value} />}
    </>
  );
}
