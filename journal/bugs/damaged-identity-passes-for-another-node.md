# A damaged `identity` passed for another node's

The tester of storage found it by reading the code of ac941e04.

## How it showed

A node whose file `identity` was empty or garbled said that its folder belonged to another node. An operator who believed that would empty a sound disk.

## Cause and fix

One message served for a file that names another node, and for one that names nobody. The second now says that the file is damaged, and how to go on.
The node still does not start by itself, since nothing else in the folder says whose it is.

## Test

`DataFolderTest.identityIsDamaged…`.
