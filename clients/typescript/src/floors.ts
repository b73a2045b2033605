// The names in a session's floors, which are those of the Go client. No path has such a name.

import type { Description } from "./connection.js";
import { findHighestIndex } from "./indexes.js";

export const allPaths = "*";
/** With a table's name, it names the floor of the last commit to that table. */
export const writeFloorPrefix = "_";
/** With a path's name, it stands for every table of that path, and alone for all tables. */
export const pathWritePrefix = "@";
/** With a paths version, it names the assignment of tables to paths under which the other floors arose. */
export const assignmentPrefix = "#";

export type Floors = Map<string, bigint>;

export function raiseFloor(floors: Floors, name: string, index: bigint): void {
  if (index > (floors.get(name) ?? -1n)) floors.set(name, index);
}

/** Replaces floors by one for all paths if they are from another assignment, because a table may have moved. */
export function followDescription(floors: Floors, { floor_names: { paths_version: pathsVersion, codes } }: Description): void {
  const [assignment, names] = [assignmentPrefix + pathsVersion, [...floors.keys()]];
  const assignments = names.filter((name) => name.startsWith(assignmentPrefix));
  // A token of an earlier release has no assignment, and shows only a renamed path.
  const isRenamed = assignments.length === 0 && names.some((name) => !Object.hasOwn(codes, name) && !name.startsWith(writeFloorPrefix));
  if (isRenamed || assignments.some((name) => name !== assignment)) {
    const highest = findHighestIndex([...floors].filter(([name]) => !assignments.includes(name)).map(([, index]) => index));
    floors.clear();
    floors.set(allPaths, highest);
  }
  floors.set(assignment, 1n);
}
