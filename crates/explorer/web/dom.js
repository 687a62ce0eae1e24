// Building and updating elements. A string only ever becomes a text node or an attribute's value,
// so nothing that a stranger wrote is parsed as HTML.

const SVG_TAGS = new Set(["svg", "path"]);

/** `h("p.note", {title}, ...children)`. An attribute such as `--share` is a CSS variable. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  if (classes.length) element.classList.add(...classes);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("--")) element.style.setProperty(name, value);
    else element.setAttribute(name, value);
  }
  // One at a time: an answer can have more tokens than a call can have arguments.
  for (const child of present(children)) element.append(child);
  return element;
}

/** Gives `parent` these children, keeping what is unchanged so that selection and focus survive. */
export function show(parent, ...children) {
  const asNode = (child) => (child instanceof Node ? child : new Text(child));
  reconcile(parent, present(children).map(asNode));
}

function present(children) {
  return children.flat(Infinity).filter((child) => child != null && child !== false);
}

/**
 * Puts each row with a `data-key` where it is now wanted, so that it stays the same element when
 * others come or go above it.
 */
function alignRows(parent, wanted) {
  const focused = document.activeElement;
  const keys = new Set(wanted.map((row) => row.dataset.key));
  const rows = new Map([...parent.children].map((row) => [row.dataset.key, row]));
  for (const row of [...parent.children]) if (!keys.has(row.dataset.key)) row.remove();
  wanted.forEach((node, place) => {
    const row = rows.get(node.dataset.key) ?? node;
    if (parent.children[place] !== row) parent.insertBefore(row, parent.children[place] ?? null);
  });
  if (focused !== document.activeElement && focused?.isConnected) focused.focus();
}

function reconcile(parent, wanted) {
  if (wanted.length && wanted.every((node) => node.dataset?.key)) alignRows(parent, wanted);
  const existing = [...parent.childNodes];
  existing.slice(wanted.length).forEach((node) => node.remove());
  wanted.forEach((node, place) => {
    const old = existing[place];
    if (!old) parent.append(node);
    else if (old.nodeName !== node.nodeName || node instanceof Text) {
      if (!old.isEqualNode(node)) old.replaceWith(node);
    } else if (!old.isEqualNode(node)) {
      copyAttributes(node, old);
      reconcile(old, [...node.childNodes]);
    }
  });
}

function copyAttributes(from, to) {
  // Whether a `details` is open is up to the reader.
  const isStale = (name) => name !== "open" && !from.hasAttribute(name);
  for (const name of to.getAttributeNames().filter(isStale)) to.removeAttribute(name);
  for (const { name, value } of from.attributes) {
    // The page's policy forbids writing a style attribute.
    if (name === "style") to.style.cssText = value;
    else to.setAttribute(name, value);
  }
}

export function card(title, aside, ...body) {
  return h("section.card", h("div.heading", h("h2", title), aside && h("span.aside", aside)), body);
}

export function notice(title, text) {
  return h("section.notice", h("h1", title), h("p", text));
}

/** Each column is `[heading, cell(row), classes]`. `minor` columns are dropped on a small screen. */
export function table(rows, whenEmpty, columns) {
  if (!rows.length) return h("p.empty", whenEmpty);
  const headings = columns.map(([heading, , classes = ""]) => h(`th${classes}`, heading));
  const cells = (row) => columns.map(([, cell, classes = ""]) => h(`td${classes}`, cell(row)));
  const line = (row) => {
    const tr = h("tr", cells(row));
    // A row is about what its last cell leads to, or else its first link.
    const link = tr.querySelector("a.more") ?? tr.querySelector("a");
    if (link) tr.dataset.key = link.getAttribute("href");
    return tr;
  };
  const body = h("tbody", rows.map(line));
  return h("div.scroll", h("table", h("thead", h("tr", headings)), body));
}

/** A row of links, one of which is current. Each choice is `[text, href, isCurrent]`. */
export function choices(all) {
  const link = ([text, href, isCurrent]) => h("a", { href, "aria-current": isCurrent }, text);
  return h("span.choices", all.map(link));
}

/** A pair that is false is left out. */
export function facts(pairs) {
  return h(
    "dl.facts",
    pairs.filter(Boolean).map(([name, value]) => [h("dt", name), h("dd", value)]),
  );
}

export function tile(label, value, note, tone = "plain") {
  return h(`div.tile.${tone}`, h("span.label", label), h("strong", value), h("span.aside", note));
}
