/** Distinct items in order of arrival. No step takes longer in a long line. */

type Place<Item> = { item: Item; before?: Place<Item>; after?: Place<Item> }

export class Line<Item> {
  readonly #places = new Map<Item, Place<Item>>()
  #first?: Place<Item>
  #last?: Place<Item>

  get first(): Item | undefined {
    return this.#first?.item
  }

  get last(): Item | undefined {
    return this.#last?.item
  }

  push(item: Item) {
    const place = { item, before: this.#last }
    if (this.#last) this.#last.after = place
    else this.#first = place
    this.#last = place
    this.#places.set(item, place)
  }

  delete(item: Item) {
    const place = this.#places.get(item)
    if (!place) return
    this.#places.delete(item)
    const { before, after } = place
    if (before) before.after = after
    else this.#first = after
    if (after) after.before = before
    else this.#last = before
  }
}
