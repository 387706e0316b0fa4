export function greetingIn(language: string): string;
