// Builds the page's elements. Strings become text nodes, and nothing is ever parsed as HTML.

/** Creates an element from a selector such as "span.badge.good". */
export function createElement(selector, ...children) {
  const [tag, ...classNames] = selector.split(".");
  const element = document.createElement(tag);
  element.className = classNames.join(" ");
  element.append(...children);
  return element;
}

export function getElement(id) {
  return document.getElementById(id);
}

/** Replaces an element's children, unless that would change nothing and so only clear a selection. */
export function setChildren(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode(false);
  replacement.append(...children);
  if (!replacement.isEqualNode(element)) {
    element.replaceChildren(...replacement.childNodes);
  }
}

/** On a narrow screen, the style sheet shows each cell below its `data-heading`. */
export function createTable(headings, rows) {
  const createCell = (tag, cell, index) => {
    const element = createElement(tag, cell);
    element.dataset.heading = headings[index];
    return element;
  };
  const createRow = (tag, cells) => createElement("tr", ...cells.map((cell, index) => createCell(tag, cell, index)));
  return createElement(
    "table",
    createElement("thead", createRow("th", headings)),
    createElement("tbody", ...rows.map((cells) => createRow("td", cells))),
  );
}

export function createFigure(value, caption, className = "") {
  return createElement("div", createElement(`strong.${className}`, value), createElement("small", caption));
}

export function createBadge(text, className, tooltip = "") {
  return Object.assign(createElement(`span.badge.${className}`, text), { title: tooltip });
}

/** Shows an RFC 3339 time in UTC, or "none yet" for null. */
export function createTime(time) {
  return time ? createElement("time", time.replace("T", " ").slice(0, 19)) : createElement("span.muted", "none yet");
}
