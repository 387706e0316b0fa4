// releases.js replaces this file in its copy of the project.
export const NUMBER: number = 0;
export const MIGRATIONS: string[] = [];
