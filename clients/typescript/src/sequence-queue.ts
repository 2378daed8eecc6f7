/**
 * Numbers its elements from 0, and removes them in any order. Unlike a Map, it drops a removed element at once:
 * V8's discarded hash tables would keep every order until a full garbage collection.
 */
export class SequenceQueue<Element> {
  size = 0;
  #slots: (Element | undefined)[] = [];
  /** The sequence number of the first slot. */
  #firstSequence = 0;

  /** Returns the element's sequence number. */
  add(element: Element): number {
    this.size++;
    return this.#firstSequence + this.#slots.push(element) - 1;
  }

  /** Returns undefined if the element has been removed before. */
  remove(sequence: number): Element | undefined {
    const element = this.#slots[sequence - this.#firstSequence];
    if (element !== undefined) {
      this.#slots[sequence - this.#firstSequence] = undefined;
      this.size--;
    }
    return element;
  }

  /** Removes and returns the oldest elements for which `matches` is true. Only this frees the slots of removed ones. */
  removePrefix(matches: (element: Element) => boolean): Element[] {
    const endIndex = this.#slots.findIndex((element) => element !== undefined && !matches(element));
    const prefix = this.#slots.splice(0, endIndex < 0 ? this.#slots.length : endIndex);
    const removed = prefix.filter((element) => element !== undefined);
    this.#firstSequence += prefix.length;
    this.size -= removed.length;
    return removed;
  }
}
