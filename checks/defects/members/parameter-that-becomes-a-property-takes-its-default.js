// Happens: an old parameter gains "val". It counts as new, though a stored member was made of it and disagrees, so a guest is read and saved as an admin.
// Should: "may depend on an argument that is not stored: refused". (With --control the property has another name than the parameter.)
const { added, control } = require('./lib');
added({ kotlin: true, make: 'T("ann", "guest")', text: '"${v.label} «is ${v.role}»"', type: control
  ? 'class T(val name: String, kind: String = "admin") { val label = "$name ($kind)"; «val role = kind» }'
  : 'class T(val name: String, «val »role: String = "admin") { val label = "$name ($role)" }' });
