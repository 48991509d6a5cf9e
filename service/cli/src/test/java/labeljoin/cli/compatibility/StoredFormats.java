package labeljoin.cli.compatibility;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.format.Codec;
import labeljoin.core.format.Envelope;
import labeljoin.learning.model.Forest;

/**
 * Finds the product's stored formats, and describes each as a line of the golden file. Run {@link
 * #main} in this module's directory to append the lines that the file lacks.
 *
 * <pre>
 * envelope MAGIC VERSION
 * record CLASS HEX          a sample with a distinct value in every component, as Codec writes it
 * constant CLASS NAME
 * </pre>
 */
final class StoredFormats {
  static final Path GOLDEN_FILE = Path.of("src/test/fixtures/stored-formats.txt");

  /** A class literal beside a call of one of these names a stored type. */
  private static final Pattern STORING_CALL =
      Pattern.compile(
          ".*\\.(Envelope\\.decode|RuntimeStore\\.readValue|(ArchivedPages|StoredValue|PagedHistory|PositionFile)\\.<init>)\\(.*");

  /** The components whose constructor would refuse a generated value. */
  private static final Map<String, Object> VALID_VALUES =
      Map.of("Forest.roots", new int[] {0}, "Forest.inputIndexes", new int[] {Forest.LEAF});

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("labeljoin");

  private final SortedSet<String> lines = new TreeSet<>();
  private int lastValue;

  private StoredFormats() {}

  public static void main(String[] arguments) throws Exception {
    SortedSet<String> lines = describeFormats();
    lines.addAll(Files.readAllLines(GOLDEN_FILE));
    Files.write(GOLDEN_FILE, lines);
  }

  static SortedSet<String> describeFormats() throws ReflectiveOperationException {
    StoredFormats formats = new StoredFormats();
    for (Envelope envelope : findConstants(Envelope.class).values()) {
      formats.lines.add("envelope " + envelope.magic() + " " + envelope.formatVersion());
    }
    for (Class<?> type : findStoredTypes()) {
      formats.lastValue = 0;
      byte[] sample = Codec.encode(formats.createSample(type));
      formats.lines.add("record " + type.getName() + " " + HexFormat.of().formatHex(sample));
    }
    return formats.lines;
  }

  /** Returns the value of each static field of {@code type} in the product. */
  static <T> Map<Field, T> findConstants(Class<T> type) throws IllegalAccessException {
    Map<Field, T> constants = new HashMap<>();
    for (JavaClass owner : PRODUCT) {
      for (JavaField field : owner.getFields()) {
        if (field.getRawType().isEquivalentTo(type)
            && field.getModifiers().contains(JavaModifier.STATIC)) {
          field.reflect().setAccessible(true);
          constants.put(field.reflect(), type.cast(field.reflect().get(null)));
        }
      }
    }
    return constants;
  }

  private static Set<Class<?>> findStoredTypes() throws ReflectiveOperationException {
    Set<Class<?>> types = new HashSet<>();
    types.add(Class.forName("labeljoin.join.store.state.SummaryTable$Summary"));
    for (StateKey<?> stateKey : findConstants(StateKey.class).values()) {
      if (stateKey.durable()) {
        types.add(stateKey.type());
      }
    }
    for (JavaClass owner : PRODUCT) {
      for (JavaCodeUnit code : owner.getCodeUnits()) {
        if (code.getCallsFromSelf().stream()
            .anyMatch(call -> STORING_CALL.matcher(call.getTarget().getFullName()).matches())) {
          code.getReferencedClassObjects()
              .forEach(literal -> types.add(literal.getValue().reflect()));
        }
      }
    }
    types.removeIf(type -> !type.isRecord());
    return types;
  }

  private Object createSample(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      Class<?> container = (Class<?>) generic.getRawType();
      Object first = createSample(arguments[0]);
      if (Map.class.isAssignableFrom(container)) {
        return new TreeMap<>(Map.of(first, createSample(arguments[1])));
      }
      return Set.class.isAssignableFrom(container)
          ? new TreeSet<>(Set.of(first))
          : new ArrayList<>(List.of(first));
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isArray()) {
      Object array = Array.newInstance(plain.getComponentType(), 1);
      Array.set(array, 0, createSample(plain.getComponentType()));
      return array;
    }
    if (plain.isEnum()) {
      for (Object constant : plain.getEnumConstants()) {
        lines.add("constant " + plain.getName() + " " + constant);
      }
      return plain.getEnumConstants()[0];
    }
    if (plain.isRecord()) {
      return createRecord(plain);
    }
    return plain.getName().startsWith("labeljoin.") ? createObject(plain) : createScalar(plain);
  }

  private Object createObject(Class<?> type) throws ReflectiveOperationException {
    Constructor<?> constructor = type.getDeclaredConstructor();
    constructor.setAccessible(true);
    Object object = constructor.newInstance();
    for (Field field : type.getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers()) && !Modifier.isTransient(field.getModifiers())) {
        field.setAccessible(true);
        field.set(object, createSample(field.getGenericType()));
      }
    }
    return object;
  }

  private Object createRecord(Class<?> type) throws ReflectiveOperationException {
    List<Object> values = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      Object sample = createSample(component.getGenericType());
      values.add(
          VALID_VALUES.getOrDefault(type.getSimpleName() + "." + component.getName(), sample));
    }
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(values.toArray());
  }

  private Object createScalar(Class<?> type) {
    int value = ++lastValue;
    return switch (type.getSimpleName()) {
      case "boolean", "Boolean" -> true;
      case "byte" -> (byte) value;
      case "short" -> (short) value;
      case "char" -> (char) value;
      case "int", "Integer" -> value;
      case "long", "Long" -> (long) value;
      case "float", "Float" -> (float) value;
      case "double", "Double" -> (double) value;
      case "String" -> "s" + value;
      default -> throw new IllegalArgumentException("cannot create a sample of " + type);
    };
  }
}
