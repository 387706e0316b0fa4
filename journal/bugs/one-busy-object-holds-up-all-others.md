# One busy TypeScript object held up all others

The tester of TypeScript found it.

## How it showed

Calls of 0.8 s made another type's calls get 429.

## Cause

Each spent a process, and the next took the only spare.

## Fix

A method whose slow turn has just spent one leaves the last idle process to others, and a replacement starts at once.

That fix made the script's control fail now and then. A slow call that joins a batch costs it its process, and the method that had led the batch was held back for that. It was the bystander's. A batch now holds back no method.

## Cost

That method waits for modules to load, and may get 429.

## Tests

`WorkersTest`.
