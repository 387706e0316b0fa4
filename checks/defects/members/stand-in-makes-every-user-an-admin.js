// Happens: a class gains isAdmin, from a new parameter "admin" that also feeds a stored member, and a list. The parameter's stand-in is that stored member,
//   and isAdmin is never checked, since it "leaves zero". Every user who may post is read and saved as an admin.
// Should: "only copied from a new parameter: false", or refused. (--control does not add the list.)
const { added, control } = require('./lib');
added({ make: 'new T("ann", true«, false»)', text: 'v.name« + (v.isAdmin ? " is an admin" : " is a member")»', type: `class T {
  final String name; boolean verified, mayPost; «boolean isAdmin; ${control ? '' : 'List<String> tags = new ArrayList<>();'}»
  T(String name, boolean verified«, boolean admin») { this.name = name; this.verified = verified; mayPost = verified« || admin»; «isAdmin = admin;» } }` });
